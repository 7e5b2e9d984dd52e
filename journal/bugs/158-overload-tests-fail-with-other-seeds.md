# overload-tests-fail-with-other-seeds

*2027-01-05*. **Much rarer, and still open.**

**How it showed.** At d86f5c5 the 23 overload tests pass with seed 1, and 3 fail with seed 2. Their runs are chaotic, so
any change to a message acts like a new seed. No backup fails in them: a small backup, or the whole load, takes up to 3 s
longer than the test allows.

**How it was judged.** By each assertion's margin over many seeds, in a copy of the tests. At c390f14 all assertions held
with 2 of the seeds 2 to 9, and at aa543154 with 3 of the seeds 30 to 37. With the last three fixes below they held with 9
of the seeds 100 to 111, on which nothing had been tried. The test with hundreds of supernodes was not run with those.
So a new roll passes about three times in four, as far as 12 seeds can show.

**What is left.** A fault at four times the load now adds 0.7 to 1.4 s in the mean, or nothing if it comes early to a grid
that is short of CPU. It added over 3 s in one run of 144, where it had in one of 15. These are the misses:

| Seed | What | Why |
|---|---|---|
| 106 | Short of CPU, a node that was cut off added 3.9 s. | One leader finished 4 s after the rest. In other such runs it was also the gateway of over 20 clients, where the mean is 12. |
| 104, 105 | Short of CPU, slow sources got 88 to 90% of the best rate. | The run that measures the capacity was lucky. It gives from 54 to 70 MB/s, while a long load gives about 60 with any seed. |
| 104 | A lone client took 0.63 of the crowd's time, where 0.45 is usual. | Some of its writes waited 3 to 5 s for their turns. Why is not known. |
| 105 | On hard disks, a freeze added 3.5 s to a small backup. | After the failover, each of its three writes took 1 to 2 s. |

**Causes and fixes.** Traces of the slowest calls showed these.

| Cause | Fix | What it gave |
|---|---|---|
| On hard disks, a failover and the small backups after it waited behind large writes. | [300](300-large-writes-crowd-out-small-backups-after-a-failover.md) | 7 of 48 runs were over the limit, and then none |
| A crowd of slow sources left the grid idle for 3 s. | A first wave that is all new waits a quarter of a second for more, not a whole one. | 94% of the best rate on hard disks, where it was 92% and 90% is asked |
| A node that leads twice its share was also a gateway like any other, and finished last. | Once it is behind, it sends each stream of bundles elsewhere, once. | With the next, the time that a freeze adds short of CPU varies by 0.7 s, not 1.2 s |
| A leader that awaited a dead peer coded each retry, and then refused it. | It refuses first. | Not measured apart |
| A lone client waited for the whole of a crowd's bundle to be coded, at each leader. | Bundles are coded in eight jobs, between which a light token goes ahead. | With the next, 0.44 of the crowd's time, where it was 0.46 and 0.5 is asked |
| A lone client's gateway coded its bundles one by one, and took it for its greediest user. | The leader says that the token is light. The gateway then codes nothing for it, and lets it use its second window. | |
| The record that heals a dead leader's last batch shared a batch with bulk writes. | It has a batch of its own. | Not measured apart |
| A gateway that was cut off retried for 1.7 s, waiting for a failover that it could never hear of. | Without a coordinator it retries once. A pause for a busy leader does not count as that. | Not measured apart |
| A small write waited up to 4 s on a connection behind bundles. | Small writes have a lane of their own. | Not measured apart |
| A gateway with many clients coded so much for a crowded leader that its own supernode finished 7 s after the rest. | Leaders tell their backlog, and a gateway that is about as far behind does not relieve them. | Not measured apart |
| One leader finished long after the rest, with no fault. | A gateway at whose node no write waits relieves any leader at which four do. | 5% more capacity short of CPU over eight seeds, and no more margin. Four was chosen because it alone passed with seed 1. |
| After a failover one disk had 14 slots, and others 12. | [530](530-one-disk-stands-in-twice.md) | On hard disks an early kill adds 1.1 s, not 1.6 s, with the same eight seeds |
| A failover threw away the writes that had been coded. | [531](531-a-failover-throws-coded-writes-away.md) | With the next, a late freeze short of CPU adds 0.9 s, not 1.6 s, with the same eight seeds |
| A gateway with many clients queued up other leaders' coding. | [532](532-a-busy-gateway-codes-for-everyone.md) | |

**What lost.**

- Windows in proportion to each leader's backlog. All leaders then finish together, but the grid has no slack left in
  which to make up for a stall, and a fault added 2.2 to 3.2 s.
- Giving writers 4 s to heal a last batch before it is reexamined. That saved 0.2 s, but two random runs then found
  `status` claiming too large a margin.
- Sending clients away from any gateway that is further behind than the leaders it asks. That may help short of CPU, but
  six seeds could not show it. Going by a gateway's own clients raised the capacity by 7%, and what a fault adds by 0.7 s.
  A client that is sent away several times also backs off for seconds.
- Relieving any leader that is further behind than the gateway. That gave 4% more, and a fault added 1.9 s, not 0.9 s.
- A third window for light tokens, which gave a lone client nothing.
- Holding large writes back as soon as a node is suspected, and a smaller window for a crowded leader.

**A flaw of the simulator.** A disk job's result is seen early by a task that something else wakes
([105](../105-queues-in-the-simulator.md)), and under load the journal is often such a task. So a simulated hard disk may owe
seconds of work for commits that it has already answered, which a real one cannot. Each commit of a failover then shares
the disk with those, and now and then such a disk is called slow as the load ends. With results held back
until they are paid for, failovers took 0.6 s and not 1 s, but a fault added 2.5 s to the whole load and not 1 s. The
simulator was left as it is.

**Tests.** `sim/tests/overload.rs`, whose limits, loads and seed are unchanged. `sim/tests/admission.rs` has tests of the
failover's precedence, of the gateway without a coordinator, and of whose bundles a gateway codes, and
`node/admission/tests.rs` one of the crowded node. The last three fixes name theirs, and the others have none of their
own. `sim/tests/known_issues/overload_with_another_seed.rs` has seed 104, and is expected to fail.

**Cost.** One more lane between nodes, and three fields in their messages. A bundle that a gateway codes is a third more
to send. A client of a crowded node may pause once for up to half a second. A source of under 16 MB/s may scatter its
first few MiB, where before only one of under 4 MB/s did. None of this was measured on real machines.
