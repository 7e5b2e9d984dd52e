# 3831. Long steps leave the network's threads

**Problem.** A survey of a full supernode takes about 0.2 CPU s ([1601](1601-a-node-with-two-million-files.md)), most of it in one step on a thread of the
runtime that answers heartbeats. A node leads 17 such supernodes and has 205 slots, and a new map can start all their surveys, inventories and sweeps at once.

| Option | Verdict |
|---|---|
| Hand each long step to the compute pool | The steps borrow the survey's state and take the health's lock. Each would need copies, and the next long step would be forgotten. |
| A second runtime | A connection that a survey opened would be served there, and pings share connections. |
| `block_in_place` round each poll | It makes a thread for each waiting step, whatever `--threads` says. |
| **Poll whole tasks on a pool of their own** | Chosen. Their timers and sockets stay with the runtime. In the simulator it is a plain spawn. |

The reconciler, retention, the sweeper, inventories and releases now run aside. Rounds and checkpoints already computed on the disks' threads.

**Left.** A heartbeat still reads each supernode's health under its lock, and so can wait for one update of it. Replies are still encoded on the runtime.
The gain was not measured on a node with millions of files.
