# 3860. A slow etcd deposed its coordinator

**Found by** reading what bit the users of other tools. With syncs of 0.7 s, etcd keeps its leader and takes 1.5 to 3.6 s
for a write. The lease then kept changing hands, and one dead node held a backup of 3 MiB for 23 to over 60 s.

**The kind:** fixed timers that are far shorter than the 7 s which etcd allows itself.

| Cause | Cure |
|---|---|
| A request was dropped after 1 s, and sent to the next member. If the first copy took effect, the second failed its comparison, and the outcome was unknown. | Each second another member gets a copy, and all copies are awaited for 7 s. A failed comparison counts only once every copy has failed it. |
| The coordinator allowed 3 s for a call. | It allows 8 s. The parts of a large map are written together. |
| A renewal was a pause, a read and a write. A standby took over after 1.3 s. | A renewal is one write, sent as soon as the last has been answered, so a standby's write queues behind it and fails. A standby also waits longer, by twice the slowest of its last eight calls. A blind coordinator's offer grows alike. |

**Now** the backup takes 5, 6 and 7 s in three runs on real processes, and the lease stays where it is. The simulated
registry can be slow, and `governing.rs` has syncs of up to 1.2 s. A coordinator that is dead or blind is still replaced.

**Not built:** asking a member whether it is alive, and waiting for one that is. etcd answers HTTP/2 pings more than 5 s
apart only, and a live member can have forwarded the request to a leader that has died. Copies cover both.

**Cost.** A write to a slow etcd is sent up to four times. A registry that hangs shows in `/readyz` after 7 s, not 1 to 3, and
for 9 s after its last error, not 4.
