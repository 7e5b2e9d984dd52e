# Graceful leader handover without fencing

*2027-01-04*

> **Partly overturned.** Nodes now do pass maps to each other ([045](045-control-plane-scalability.md)).

**How we knew.** The check from outside (seed 3, at 2470fc0) froze two of three etcd members while all 16 nodes were
healthy, and writes stalled for 39 s. The coordinator had begun, 80 ms earlier, to move two leaders for balance. It had
fenced their terms, and could not record the next ones. Every stream touches every supernode, so every backup waited.

The design promises that reads and writes go on without a coordinator, and has R5 fence first and record afterwards.
Both cannot hold: any change of term has a window in which losing the registry stops the supernode. For a failover that
is fair, since a node has failed too. For a split or a move, which go on for hours during an expansion, it is not. The
simulator missed it because it demands progress only once faults have stopped.

**Options.**

1. *Say so in the documents.* That would have meant weakening the check until it passed.
2. *Have the leader pause instead of fencing, and resume if the registry does not answer.* The window shrinks to the
   swap itself, but a swap that timed out may still land, and would void whatever was acknowledged after resuming.
3. *Record the next term without its start, and let the new leader fence.* Then nothing but that leader knows the end,
   and its death leaves a term whose start nobody can tell.
4. *Record the next term with a start that is known in advance.* Chosen (a187aaf). The start is an empty closing batch,
   numbered 2^40 past the old term's start. The old leader carries on until it sees the map, finishes the batch in
   flight, and writes that one. Peers join the new term once they have it. The coordinator has no further part.

**Why the promises hold.**

- Only the old leader can write the closing batch, once, and only after an acknowledged one. So a position still names
  one history, and everything acknowledged in the old term lies before the new one's start.
- The old leader stops answering before it closes, and the new one cannot load a state before that. So R7 needs no
  fence.
- If the batch does not come, the old term is ended by R5 from the slots that the map has kept, and one swap makes that
  end the start, for both children of a split. Should the closing batch exist on a disk that was not heard, R5's end is
  the batch before it, and the state at both is the same. Peers that joined at different starts cannot all take the new
  term's first batch, so that term breaks, and is ended like any other.
- A disk that shows a batch of the new term proves that all 12 had joined it, and so that the start exists.

**What is left.** If the only coordinator dies between giving the new map to one node and to the others, the handover
waits for a coordinator. Nodes could pass maps to each other, but then a node that was not heard during a rebuild of the
registry could spread a map that the rebuilt one lacks.

**Tested by** `writes_go_on_whenever_the_registry_fails_during_a_move`, which cuts the registry off at every 2 ms around
a move, and fails with `scripts/mutations/r5-fence-a-term-that-works.patch`.

**Reviewed** by somebody who did not write it. `sim/tests/rescues.rs` interrupts a move and a split at each stage, and
`protocol/tests/handover_model.rs` tries every order of closing, joining and two rescues on 4 peers. Neither loses a
batch. Reading the code found four smaller faults:

- A peer that had the closing batch and had joined the next term refused a repeat of it, and the old leader then gave up
  on the others. So two lost messages made a handover wait for the coordinator after all.
- A rescue keeps the term's number, so if a rebuild takes it back, one term can get two starts. A leader that had loaded
  the first could have released a container that the second names. It now releases nothing. (No test reaches this.)
- A coordinator that had ended a term waited for ever if a rebuilt map brought its predecessor back. (Nor this.)
- A first batch that only its leader had could not be left out, if a rescue had moved the start under that leader.
