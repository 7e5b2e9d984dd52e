# Repair by reconciliation, and safe deletion of fragments

*2027-01-04*

> **Partly overturned.** The owner's verified copies no longer suffice for a release: a file with a damaged block is
> never deleted ([079](079-last-copies-and-returning-disks.md)).

**The problem.** Repair, hand-back, moves, compaction and splits each leave work half done when something dies. If that
work is tracked by records, each kind needs its own recovery, and a lost message leaks a file for ever.

**Chosen: ask, compare, fill.** A leader asks every holder what it has, compares lengths with its state, and sends
owners one kind of request: make your file of this container hold these fragments. Scrubbing is that request for a file
that seems whole; a rewrite is that request with new offsets. Nothing is remembered across terms, so there is nothing to
recover. The price is an inventory in proportion to the containers at each survey, and a pass over the index to list a
container's blocks, shared among 64 chores.

## R11, mended: releases are pulled, and the map is the claim

The first design has leaders push releases, and holders durably record claims that void earlier ones. We traced a leak
in that. A disk leaves child 0 of a split, but stays in child 1. Child 0 releases an inherited container, and drops the
disk from its formers. Unless the disk keeps that partial release durably, through rollbacks too, child 1's later
release never covers the prefix, and nobody is left to repeat child 0's. A node that returns after it has been rebuilt
elsewhere is in the same position for all its files.

So the holder asks: for each chain that it has files of, it asks all the heirs' leaders at once, and acts only on one
complete set of answers, which it never stores. Why that is safe:

- A container that a leader's state has dropped is dropped for good, whatever that leader's term: ids are not reused,
  and the state holds only acknowledged or adopted batches. Containers of later terms, and those that a pending record
  may name, are never released.
- A slot's files are released only by a leader that has seen, in its own term, the owner's verified copies.
- The remaining danger is a later term that counts on the holder again. The holder deletes under a lock, and only while
  its map still has the terms that released. It answers a later term's inventory only after its map has that term and it
  has passed through that lock. So either the file went before the inventory, which then does not show it, or it stays.

A restart needs no durable claim, because the answers die with the process.

## Two more departures

- **A lost container is not recorded block by block.** Four dead nodes would mean a record for every block of the
  supernode, and another when one came back. Instead each term's leader works out which containers have fewer than 9
  holders in reach before it answers any writer, and never fills those, so no hole can hide the loss. Single blocks that
  a fill cannot decode are recorded.
- **Damaged blocks are not moved by a rewrite.** Their surviving fragments may be on a disk that is out of reach, at the
  old offsets. They keep their container until they are healed or collected.

## What "caught up" means for a rotten disk

Rot shows only when it is read, and reading 20 TB after each restart would keep a node behind for a day. A returning
disk has its log and the newest 128 MiB of each slot verified before it counts, and all of a slot if any of that is bad.
The rest is scrubbed at once, at low priority. So a large disk with one rotten old fragment counts as caught up until
the scrub or a reader gets there, exactly as it would have if it had never restarted.

## Later: writers waited for a repair

The fault test on separate machines failed at 0762ccd: with three nodes slow, one supernode took no write for 34 s,
while its rounds went on. Writers wait until a new leader has heard what all 12 peers hold. Chores may begin when nine
have answered, and the next survey came only after those, each of which may take 90 s. The story in
`sim/tests/terms/first_look.rs` shows that with the same error. We have no log of the leader from that run, so that it
was the cause there is inferred.

Now the first look is finished beside the chores. Holding the chores back instead would have stopped all repair while
one peer is silent and cannot be replaced.
