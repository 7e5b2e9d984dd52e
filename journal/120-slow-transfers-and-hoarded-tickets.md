# Slow transfers and hoarded tickets

*2027-01-05*

A review of the failure detector ([099](099-one-failure-detector.md)) and of admission control
([102](102-admission-by-measured-delay.md)).

## Telling a slow transfer from a lost one

A random run found a term that never ended. Eleven peers copied its last batch from one disk, over one slow link. All
gave up after 2 s, and all asked again.

| Option | Why it was kept or not |
|---|---|
| Wait 15 s while the source answers pings | A stalled disk then needs a timeout of its own. |
| Double the timeout each time ([106](106-overload-on-separate-machines.md)) | The link carries the piece several times. |
| Ping on the same connection (kept) | The answer travels behind the piece. If it is first, no piece is on its way. |

So a lost piece or a stalled disk costs the 2 s that it did, and a slow link costs no repeat: in `terms/slow_links.rs`
the eleven peers make eleven reads. Checkpoints, inventories and the pulls of garbage collection use the same
`Rpc::download`. A leader had the like fault: it asked a peer whether it was still writing a batch, and took no answer
for "no", though the question was queued behind the batch. Reads of fragments keep their timeouts, since other holders
can be asked.

**The first version stalled nine of the suite's random runs,** all with scarce hardware. In the simulator a call held
its place on a connection even while its caller did not poll it, and catching up leaves such calls aside while it
copies. The pings waited behind them for ever. A real connection has a task of its own, and now a simulated one has too.
A download also ends after a minute, whatever the pings say.

## Hoarded tickets

- One ticket for the costliest write was larger than two of the smallest windows. A token that took such tickets and
  never used them left another token 27 writes in a minute. A write now counts for one window at most, and the other
  token finishes over 100.
- A token could have eight windows of writes running, and four of overdue writes stopped the node's admission for all.
  Overdue writes are now shared out by the same dynamic threshold as everything else.

## What is left

A network that drops only large packets still stalls writes for 6 s. Padded pings would find it, but would also be lost
more often on a saturated link. They were not tried.
