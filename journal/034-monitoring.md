# Monitoring: metrics, alerts and the status page

*2027-01-04*

The problem: an operator had `gridvault status` and nothing else. Wanted were metrics, alerts and a page with plots, at
no cost to the data path or to an idle node, and legible at 1,000 nodes.

## Where the figures come from

A gateway counts its calls under one lock, once a call, and a call carries many blocks. The counters ride in the report
that the coordinator asks for anyway. Prometheus's text is made at each scrape from that report, or from the status. So
no crate on the data path knows of Prometheus, and the simulator runs the same counting. We did not time the lock.

Only one design was built. The others were turned down by reasoning, not by measurement:

| For the plots | Why not |
|---|---|
| The browser keeps what it has polled | The page is empty just when somebody opens it to see what happened. |
| Each node keeps its own past | One view asks 1,000 nodes for 300 samples each, and a dead node takes its part along. |
| **The active coordinator sums the reports** | Chosen: one request, and no new traffic. The past is lost at a failover; Prometheus keeps the long one. |

The figures for the whole grid come from the active coordinator too. From every node they would be 1,000 copies, each
costing a status. The price is that those alerts are blind without a coordinator, so its absence is itself a critical
alert. The page is served by nodes, and needs none.

With the port open and nobody asking, each of 16 idle nodes held 20 to 23 MiB and used 0.2 to 0.3% of a core, both when
new and 45 s after some backups and restores. The coordinator held 19 MiB and used about 2%.

## The port

Metrics need a token, since the count of duplicate bytes would tell one domain about another's data. The role `watch`
exists so that Prometheus holds nothing that can read a backup. One port takes both TLS and plain HTTP, told apart by
the first byte: a load balancer's check needs no authority, and nor does a browser on the same machine. From elsewhere,
plain HTTP gets the health checks and nothing more.

The first server kept connections alive and ended the oldest of 256 (`db7e6f2`). One address could thus push out all
others. Now each connection serves one request, inside the lobby that the other ports use.

## Trying the guide

`scripts/drill` runs `docs/operations.md` itself, on 20 sets of namespaces, with the real package, etcd and Prometheus.
Its `systemctl` is a stand-in, so the units of the node and the coordinator were also run once under a real systemd, in
an emulated machine: start, a backup, an upgrade that restarts nothing, a restart after `kill -9`, and a purge that
keeps the data. Writing and running the guide found these:

- A node that no coordinator accepted logged nothing, whatever the cause. Nor did a coordinator that could not reach
  etcd.
- With 11 nodes left and none down, the status advised bringing back those that were down.
- `node forget` on a live node said that it had given up the node, when it had given up a disk.
- A disk that is missing at the start leaves the map once its data is rebuilt, and its alert would have ended with that.
- Each machine needed its own file of options, only to name itself.
- A registry's file of a later format was called damaged, with the advice to empty it. A disk's identity of a later
  format was safe only if its other fields still parsed.
- The guide had a lost disk given up with `node forget`. The grid does that by itself, and in one run was quicker.
- The guide's first draft retired, in a loop, all that `verify` listed. That includes backups that merely timed out.
