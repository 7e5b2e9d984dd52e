# Derived receipts, and pointer blocks without data

*2027-01-05*

## The problem

A later night asked some supernode about nearly every leaf, although last night's tree already named 95% of them. The
client could read that tree, but it needed a receipt for each child of each new pointer block (R1), and only a leader
gave those.

## The decision

R21: a gateway turns a receipt for a block into receipts of the same epoch for its children. That needed two changes of
format.

**A receipt states a height and a size, and nothing vouched for a child's.**

| Option | Cost | |
|---|---|---|
| The gateway parses a stream's pointer block, which listed them in its data | The grid would have to know streams, and check every such block when it is written | No |
| Ask the child's leader | The very call that we wanted to be rid of | No |
| **Put them beside the child's address, under the parent's hash** | 36 bytes for a child on each peer, where there were 32 and a share of the data | Chosen |

So a stream's pointer block has no data left. Its leader serves it from the log with one call, where a read used to
take that call and nine more.

**A gateway must not derive while a loss is suspected (R10), and its map may be old.**

| Option | | |
|---|---|---|
| Trust the map | A gateway that is cut off from the coordinator derives for ever | No |
| Ask the leader of the top block | A call for each derivation, and that leader's map may be as old | No |
| **Derive only while heartbeats say that no loss is suspected** | One bit in each heartbeat. Without a coordinator, backups query their leaves. | Chosen |

## Why the promises hold

[The design](../docs/design.md#r21-a-receipt-for-a-block-is-a-receipt-for-each-of-its-children) has the argument. The
model in `protocol/tests/collection.rs` has the step, with derivation from expired receipts too. With two blocks it has
105,799 states, and none breaks P3. If the child's receipt gets the present epoch, a round meets a child that has been
killed; a test keeps that counterexample.

## Wrong guesses

- **That a block without data was safe once reads no longer needed its fragments.** It still had 12 fragments, each a
  bare checksum, and so still counted as lost with its container. A later night heals the leaves that it shares with an
  old version, but not that version's own pointer blocks, so the loss would never have cleared. Now an empty payload
  decodes from no fragments, and a container without data is always in reach, so ordinary repair makes it again. Giving
  such blocks no container at all would save 48 bytes each, and needs a special case wherever a location is used.
- **That a gateway can derive as soon as the grid is healthy.** It must wait for its next heartbeat, up to half a
  second.
