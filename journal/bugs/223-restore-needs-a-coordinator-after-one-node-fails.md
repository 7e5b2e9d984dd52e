# 223. A restore needed a coordinator after one node failed

**How it showed.** Two machines of 14 died, and with them the coordinators. `ls` failed, and so did `get` of every key
whose supernode one of them led. With no coordinator, restarting one node was enough. `status` said "Backups go on".

**Cause.** Only a leader answered lookups and listings, and only a coordinator can name another.

**Fix.** A gateway that gets no answer from the leader polls the term's peers, and has one of them answer from its
checkpoint and log ([R7](../../docs/design.md#r7-a-quorum-of-nine-confirms-each-lookup)). Nothing is written. The same
goes for the lists of tokens and domains. A leader now follows each batch of roots with another at once, since only that
shows the peers that the first was acknowledged. `status` says whether backups go on.

P2 holds because the poll rules out a later term and finds every acknowledged batch, and because no answer depends on
the last batch. `protocol/leaderless.rs` has the argument. It assumes that at most three of a term's disks have been
rolled back, and that no disk that was given up answers for a term beside eight others that have all missed two
failovers.

**What still gets exit code 75** until a coordinator is back:

- A key, or a listing, whose answer depends on a write that was in flight when the leader died. That includes the moment
  between an acknowledgement and the next batch's arrival at one peer.
- A supernode whose failover was cut short, if fewer than nine of the peers that answer are unfenced, and the peers that
  are down or have restarted are more than three (all 12 may have restarted, if none is down). The model shows a stale
  answer otherwise: the term's successor may have been ended too, known to only four of the old peers.

**Options that lost.** Trusting a last batch that nine peers have: a tenth can void it, and the model shows that even
all twelve are not enough. Telling the peers of an acknowledgement in memory: a power cut would undo it. Waiting for the
next batch before replying: every root would take twice as long, to close a window of one message.

**Tests.** `protocol/tests/leaderless_model.rs` checks the real decision in 2.2 million states, and catches nine wrong
ones. `sim/tests/terms/leaderless.rs` has the scenarios, and the random runs have the theme `leaderless`. Two older
scenarios took a failed lookup as proof that a leader could not confirm its term. They now keep the peers from answering.

**Cost.** One more small batch, which is 24 messages and a sync on 12 disks, after each batch of roots that no other
write follows. A write to that supernode may have to wait for it. The effect on real disks was not measured. A peer that
answers holds the supernode's roots in memory until the next map. There are new messages, in version 7 of the peer
protocol. No file has changed.

**Attacked,** by reading only: closing batches, rescues, splits, swept and rotten logs, checkpoints, the peer's cache,
epochs replayed without the index, and revocations. Nothing was found beyond the assumptions above.
