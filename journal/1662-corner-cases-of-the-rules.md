# 1662. The corner cases of the rules, as they stood at 6abab656

`design.md` had 14,000 words, and most were corner cases that a fault had once shown. A reader could not find the rule among them. The page now has each rule
in about 150 words ([1661](1661-a-shorter-manual.md)). This entry keeps the long form of the rules and policies that lost detail, for whoever changes that code.
It is not kept up to date.

## Replication and failover

A *term* is one leader with one set of 12 *mounts*. A mount is one disk, from when a node opens it until that process
ends. So any failure, restart or move needs a new term, and within a term neither the leader nor any peer changes. The
disk that has a slot in the present term is the slot's *owner*, so the 12 owners are the peers. Earlier owners that may
still have some of the slot's fragments are *previous owners*. Both kinds are *holders*.

### R3. State is a function of the manifests

Whatever else a leader knows, it can ask for again. So any peer can take the leader's place.

The log is trimmed only up to a *checkpoint*, a snapshot of the state on disk, that all 12 peers have sealed: synced and
verified. A checkpoint carries the whole state, and so does the child of a split. Every copy has the same bytes, so a
new leader loads parts of a large one from its peers, and itself reads any part that they have not sent.

A new owner accepts batches as soon as it has the log, so that writers need not wait for a large copy. It counts as
behind until it has the checkpoint too, and until then no previous owner deletes its checkpoint. A disk that cannot read
its log or its checkpoint drops both and fetches another copy, but only while 7 other owners have one that reaches as far
as its own. It stops offering its own before it asks them, so disks that fail in the same moment do not count on each other.
A log of which a mount could read only a part stays in its file until a whole copy replaces it.

### R4. A write is acknowledged by all twelve peers

A batch is acknowledged when it is durable on all 12 peers, on 12 nodes. With a write quorum of 11, three more failures
would leave 8 fragments and break P1. A leader has one batch in flight, and the writes that arrive meanwhile form the
next batch (group commit).

### R5. A term ends at the longest log

Peers accept a term's batches in order. A peer that has been *fenced* has durably promised to accept no more of them. To
end a term in a failover, the coordinator

1. fences 9 of the disks that the term named;
2. takes the longest of their logs as the term's end;
3. has 9 of those disks hold the log that far, or 7 if no more can and the term has added nothing to the log;
4. records the end and the next term in one compare-and-swap. Any batch past the end is void.

One fenced peer is enough to stop the old leader's writes, since they need all 12. Nine leave too few peers to confirm
its term for reads (R7), and outnumber the disks that may have been rolled back. An acknowledged batch is on every peer,
so the longest log has it.

That log may also end in a batch that was never acknowledged. Each mount remembers, in memory, the last batch that it
has reported to a leader as durable, and gives that with its answer to the fence. If one mount has taken a batch of the
term and not the last, then the last was never acknowledged, and the term ends without it. The leader's own mount is the
best such source: a leader acknowledges nothing once its own disk is fenced, and that disk answers with the last batch
that was acknowledged. No fault of a disk can falsify this evidence, but a restart loses it. Without such evidence the batch
is kept, which R6 makes harmless.

A disk whose log goes on in bad sectors says so with its answer, and tries to read it again. Such errors may strike all
disks at once, and pass. So the term then ends only once 7 disks have read their logs to the end, which outnumbers those
that may have dropped theirs (R3). Nor does such a disk testify for a lookup (R7).

A last batch that nobody can fetch must not keep a term from ending. So when more than 9 answers are in, a last batch
that 9 disks lack is left out: its only holder may be a leader that no peer can reach. A disk drops a last batch that is
corrupt, and answers as above if it lies in a bad sector. A disk that cannot read the batch for another reason keeps it,
since the error may be transient, but answers no second fence.

**A grid never goes back in time.** Two rules see to that, beyond three failures too:

| Rule | Why |
|---|---|
| Disks that are given up (`node forget`) lower the 9, but never below 7. `forget` refuses a supernode's sixth. | Two majorities overlap, so disks that have fallen behind cannot go on by themselves. |
| Leaders report their last acknowledged batch with each heartbeat, and the coordinator keeps that in the registry. No term ends short of it. | Seven old copies are a majority too. |

A gateway asks the coordinators for that batch too, before it believes a poll (R7) in which more than three peers have
restarted. While one supernode has old copies, no other goes on with more than three disks that have restarted, or the
originals would fall behind in turn. A supernode that either rule has stopped goes on when its disks return.

A term that still works is **handed over** without fencing: for a split, a move, a slot's return to its
[absent owner](../docs/design.md#when-a-peer-is-replaced), or a change of leader. The next term is recorded first, and starts at an empty
closing batch, which the old leader writes when it sees the new map. So the registry can fail at any moment without
leaving a working supernode fenced. If the closing batch does not come, the old term is ended by fencing as above, and
that end becomes the new term's start. That is a *rescue*.

The map and the log always agree on where an open term starts, and joining a term cuts off no batch that was
acknowledged:

- Each term numbers its batches from 1, and its closing batch has the highest number that there is. So no other batch
  can be taken for it, and no batch of the term comes after it.
- Rescues may race, such as one for each child of a split, and one may keep the closing batch while another leaves it
  out. So a peer that was fenced before it had that batch joins the new term only once the map has the rescue. A rescue
  leaves the batch out only if 9 peers are like that, and the new term cannot open without them.

When to end a term is [policy](../docs/design.md#when-a-peer-is-replaced).

### R6. Blocks that may be incomplete are marked

Each leader has one answer to "can this block be read?" (`crates/protocol/src/health`), which writers, repair, releases
and the status all go by. A block that cannot be relied on is reported missing, so writers upload it again and *heal*
it. The new copy replaces the old only once it is acknowledged. A block without data lies in the log, and needs no
healing.

**Containers.** Only working disks that answered the leader's last survey count, and a file counts for the blocks before
its end or its first *gap*, where a repair could not get a fragment.

| A container is | When | Reported missing |
|---|---|---|
| sound | Every block has 9 fragments | Nothing |
| short | Its ninth longest file ends early | The blocks beyond, which are *out of reach*. They count as lost, unless failed disks that still read make up 9. |
| quarantined | A read or a repair has failed, and nine owners have yet to verify it (R10) | Everything. What a repair could not decode counts as lost. |

Repair uses whatever any disk has. If it must close the open container while no record can be written, the term is ended.

**Blocks.** The log marks a block as *damaged* until a record says that all 12 peers hold it. A damaged block is
reference counted, read and repaired like any other.

| A damaged block is | When | In the status |
|---|---|---|
| unconfirmed | It is in a term's last batch, which neither the next leader nor a coordinator knows to have been acknowledged | In the margin while it can be read. Lost if it cannot, while more than 3 slots have a silent previous owner. |
| unacknowledged | It was unconfirmed, and could not be read with at most 3 holders away | No alarm |
| presumed lost | It was unconfirmed, and could not be read after more than 3 holders were given up | Lost |
| lost | It was found with under 9 fragments, and was once whole or is referred to | Lost |

The middle two are guesses, which decide only what `status` and `node forget` say. R10 and R20 treat such a block as if
it had been acknowledged. A presumed loss names all the holders of the time. If they all answer one survey, under nine
have a file that reaches the block, and nothing refers to it, the block was unacknowledged after all. Until a last batch
has been checked, the margin is 0 while a holder that is up does not answer the leader.

A survey may be half a minute old, and any holder may have died since. So before a leader vouches for a stored
block (R10), or answers a write that it need not store again, the holders *attest*: each reads from its device, and says that it
knows of no later term. Nine of the mounts that hold each container in reach must do so, after the request has come in.
Otherwise the writer is told to retry, and the leader surveys again.

### R7. A quorum of nine confirms each lookup

A leader may have been deposed without knowing it. So it answers a lookup, a listing, or "no such block" only after 9
peers have confirmed its term. With 9 to 11 peers, a term serves those requests and refuses writes.

A listing needs that of every supernode, so its gateway gathers the confirmations itself, with one call to each node. It
then asks each node for the parts of its leaders, each of which answers only if it is in the term that was confirmed.
That is as safe: the term had not ended when the listing began, so its leader has every root acknowledged before then.

Reading a block needs no leader, since the reader checks the block against its address. Any peer can find the block in
its own checkpoint and log. A peer with an old disk may name a copy that is gone, so if that cannot be read, the reader tries every
copy that four owners know of.

**A lookup needs no leader either,** nor a coordinator or a write. If the leader does not answer, the gateway polls the
term's peers. A peer *testifies* only if that term is the latest that its node and its disk know of, and says where its
log ends.

- **Nine testimonies rule out a later term.** A successor keeps at least 7 of the peers, and takes no batch until they
  have all joined it. So 4 of any 9 know of it, of which 3 may have been rolled back. But a successor that is ended
  before it opens may be known to only 4 in all. That takes a fence, so unless 9 of the peers are unfenced, the poll
  needs 9 besides those that may have been rolled back, which are up to 3 of those that have been mounted again.
- **The longest log has every acknowledged batch,** and only its last batch is in doubt, however many peers have it
  (R5). One peer reads the roots from its checkpoint and log, and answers only if the answer is the same with and without
  that batch. Otherwise the client is told to retry.
- **The doubt is brief.** A leader follows each batch of roots or tokens with another at once, if need be an empty one.

Listings, and the lists of tokens and domains, are answered in the same way. Every peer that testifies checks the
caller's token against its own map.

**On request, any log will do.** If there is no proof, a listing with `last_known` asks every holder where its log ends, and reads
the longest, short of what the map has voided. The answer may be stale or void, so no write may depend on it.

### R8. A returning disk or registry is not trusted

Anything may have happened to a disk between two mounts. So a new mount needs a new term, and the disk counts as behind
until

- its log has been compared and verified,
- its containers have been listed, and
- the newest 128 MiB of each slot have been read and verified. If any of that is corrupt, the whole slot is verified.

Until then it counts for neither the status's margin nor `node forget`. A new term has no survey at first, so the map
marks each mount as *unproven* until a survey has seen it caught up, unconfirmed batches included. What the other mounts
have shown still counts, for as long as they answer. So does a slot that is moving, while both its disks keep their
mounts. A survey does not touch the device, so a disk that has had no commit
for a minute reads from it. If no read works it tries a write, in place if it is full, and if that fails too, the disk has
failed. So has one whose identity file is gone. A read that hangs counts as a commit that waits, and the status shows a disk
as failed for as long as it has been stalled for over 30 s.

An empty disk is a new disk. A disk that is moved to another node keeps its slots. It may be a stale copy, so it is used
there only once its old node is up without it, or has been given up.

**The nodes outrank the registry.** A registry can be lost, restored, copied or rebuilt, and two can be in use at once
(split brain). So a higher map version proves nothing, and there is one rule: **a node accepts a map only if it descends
from the map that the node has.**

- Each run of a coordinator, and each rebuild of the registry, begins a *generation* of map versions and terms. A map
  lists the generations that it descends from. A node that has saved a map is *bound* to that map's generation, and
  accepts no map of a rival generation.
- A coordinator names a term's successor only when 9 of the term's peers are bound to its generation, and a disk joins
  or fences only a term that its own saved map names. A term replaces at most 5 of the previous term's peers, and at most
  3 that have not been given up, so those that it leaves out are no majority. So of two coordinators at most one can give a supernode new terms, and
  no term has two leaders.
- Once 9 peers of every supernode are bound, the generation is *confirmed*. No lower generation can make progress any
  more, so a confirmed one counts as descending from them all. That keeps the list short, and lets a node that was away
  rejoin.
- If any member refuses a coordinator's map, or the registry is empty or another grid's, the coordinator governs nothing
  until its registry changes. It tells the nodes why, and they report that in `status`. Reads and writes go on as they
  do without a coordinator.
- Only `coordinator form` makes a grid, since to a coordinator the first day and a lost registry look alike. Every token
  names its grid, so a second grid never answers for the first. Only the authority's own names none, and a process that uses
  it keeps to the first grid that it reaches.

A **rebuild** replaces the registry's contents with a map made from the nodes' maps. First, all but three of the nodes
that hold slots durably promise to accept no map that the rebuild could have missed, which confirms its generation. Then
the rebuild merges their maps: if two registries have been in use, each supernode gets the highest term that either gave
it. It writes the result by compare-and-swap against what the registry held before the promises, so a slow rebuild
cannot overwrite a later one.

A rebuild that stops half way, or writes to the wrong registry, leaves promises that only another rebuild can satisfy. A
coordinator that is refused for no other reason runs that rebuild itself. It also runs one when a node returns with a
map from a branch that diverged before the confirmed generation. A rebuild that is forced past more than three silent
nodes is not confirmed. So those nodes refuse its map if they return with a later one. The next rebuild merges theirs
in. The coordinator runs that by itself if their maps are of no later generation than the forced rebuild; otherwise
`status` asks the operator to.

A `budget`, `domain set`, `node drain` or `node forget` first gets a random *ticket* from the coordinator, and takes effect only
with that. A ticket serves one command, within a minute, so a request that a link delivers late does nothing. A
coordinator that would offer its lease to another puts that off once, by 10 s, if it has given out a ticket. Such a
command returns once four nodes have saved its map, so that no rebuild can miss it.

After a split brain, an admin command such as a drain may have to be given again, if only the smaller side took it.
Token revocations, and the audit events that wait in the map, are kept from both sides.
A map lists about 256 generations. A node that is away for more generations than
that, all while some supernode lacks 9 peers, may need a rebuild.

### R9. Fragments of different compressions are never mixed

Two clients may compress the same block in two ways. A fragment's checksum is seeded with the digest of the compressed
bytes that it was cut from, so fragments of the two results cannot be combined. Repair never compresses.

### R10. A loss does not spread to new backups

A receipt may be hours old. So a gateway checks a root's tree before it sends the root on: **for each block, there was a
moment after the backup asked to commit when nine working disks held it, and no loss of it was known.** No clock is
involved.

| Blocks | Evidence |
|---|---|
| Those that come in one call with the root | Their acknowledgements |
| A tree of up to 12 blocks and 512 KiB | Each block's leader has the disks attest (R6) |
| A tree of up to 32 MiB, on up to 48 disks | A *roll call* of those disks alone, unless many commit at once |
| Any other tree | The next roll call of the grid |
| Those in a supernode that has failed that roll call | The gateway finds them in the pointer blocks, and asks their leader |

A roll call of the grid asks each node once, for all backups that are waiting. The coordinator's are 2.5 ms apart for each
node, up to 0.6 s. Without it each gateway takes its own. A supernode passes if its leader knows of no loss, nine owners
know of no later term, and nine disks work of each set that holds a container. A busy disk shows that by its next sync,
and any other by a read. For the grid's roll calls it earns two reads a second, and saves up two. Only a scrub or a
restore finds rot.

A lost block refuses the root for good. One that is out of reach makes the backup wait.

**Hits only try to keep a backup from that refusal.** They cost no disk a read. While the coordinator suspects some
supernode, or is silent, gateways go by a roll call of the last second. If a supernode has failed it, a hit is checked like
a commit, and a pointer block above the lowest is no hit. So a client sends the lost leaves while it has their data.
`Hello` names the supernodes that are down, and a backup gives their blocks other homes. Only a key that lives there waits.

A read may come upon a loss long before repair does. If it fails, and not only because holders are silent, the block's
container is *quarantined* (R6) until nine owners have verified their files, which is urgent repair. So is a container
in which repair finds a loss that it cannot record. A record takes all 12 peers, so the coordinator notes the quarantine
in the map instead, where each later leader finds it. Until then each owner keeps a mark on its disk, and reports it with every
heartbeat. The owners also tell the leader, if the reader could not. A read that gets around a bad fragment quarantines nothing.

**A client is told that a block is lost only once the grid has taken that in.** Until all of these hold, it is told to
try again:

- The silent holders could not make up nine fragments.
- The leader says that the log or the map has the loss, or that every survey would find it.
- A coordinator knows of no disk that has come back and is not read yet (R20).

A leader's crash seldom leaves an unreadable unconfirmed block, since the peers that lack its batch testify against it (R5).
It takes a failure that also restarts those peers, such as a power cut of the whole grid. They then look like disks that
were rolled back, and the doubt lasts until the block is written again, as a retried backup does, or is collected.

## Repair and growth

Repair, compaction, splits and rebalancing moves are one mechanism, a reconciliation loop. In each leader the
*reconciler* asks every holder what files it has, and compares the answers with the state: a *survey*. Then it has each
owner *fill* its incomplete containers from the cheapest source: its own disk, a previous owner, or Reed-Solomon
decoding from nine other slots. The reconciler remembers nothing from one term to the next, and so need not know whether
it is mending a crash, a rollback or a move.

- A **move** is a new term in which a slot has a new owner, which is then filled. So is a repair.
- A **split** is at first only a change of the map. Two child supernodes take their parent's place, on the same peers,
  and inherit its log and containers. Later each child rewrites its share into containers of its own, with no decoding.
  Writes wait while the children copy the log, so a split lets a checkpoint that is due go first.
- **Compaction** rewrites the live blocks of some containers into a new container. The blocks keep their order.

A grid is *healthy* when every block has 12 fragments on live nodes that have caught up. A healthy grid is *settled*
when none of the work above is due or under way, and the files that it replaced have been deleted. More work can fall
due later: with new backups, the next epoch, or a quiet time.

### R11. Copy, verify, commit, then delete

A rewritten container replaces its source containers by a record, which is written once all 12 owners hold the new
container durably. The record moves only those index entries that still point at the sources, so it cannot undo a kill
or a healing that came in between. Damaged blocks are not moved, and keep what fragments they have. For the same reason,
a file that cannot be read is replaced only by a file that lacks no fragment.

A *bad sector* is treated differently from other read errors, since waiting does not help. A sector counts as bad once
it has failed eight reads in a row, while another file of its disk could be read each time, from the device and not from
a cache. The disk remembers that until the file changes. It is then treated as bit rot, in any kind of file: the
sector's contents are given up, and all that can be read is kept. After any other failure to read a log, a promise (the
disk's record of the last term that it joined or was fenced for) or the saved map, the disk is not mounted: a log that
only seemed short could end its term too early (R5).
The same goes for the last direct write, which a mount cuts off only if it has read that it is torn.
Proving a sector bad can outlast a repair, so a previous owner remembers what it has salvaged until the next term or scrub.

That proof can still be wrong, as when one drive of a volume is away. So a fill that lacks a fragment does not replace a
file just for its bad sectors. If it has something else to mend, it keeps the old file too, and later fills look there
first, until one lacks nothing. Any holder that finds a sector of zeros in a fragment sends the old files' copies with it,
and the reader takes the one that verifies. So they also come back from a previous owner, which gets no fills.
A log is kept too (R3, R5). And a disk with bad sectors in its journal, its last direct
write or a promise is mounted as failed, and changes nothing. One that cannot read its identity is not mounted. Its node
tries again every few seconds, and goes on without that part only once 9 other slots are whole in each supernode that the disk may
hold fragments of: all their holders work, and their owners have been surveyed since they were mounted.
That takes the coordinator's map, since the saved one may be old. Forgotten disks count towards the 7, and towards the 9 only for
an identity.

That makes the rollback safe for the logs. But no rule can foresee which fragments will be needed, so a segment of the journal
that ends in bad sectors is kept, and a direct write in them stays. Each mount copies the fragments in such a segment into
their containers, and the node mounts the disk again once it can read more. Behind damage it searches for frames, which a backup could
have forged. So those fragments go into side files, and are believed only for their checksums. The segment is deleted only
when the grid is healthy and every leader has ruled out a loss.

A kernel reads a page before it changes a part of it, so a write at a bad sector can fail. If that write begins to replace
all of a log, a promise, the saved map, the generation or the identity, a draft takes the file's place. Any other such change
fails the disk, since the page may hold last copies. Its node mounts it again if the file ever can be read, or once the disk could
go on without its journal. A copy with zeros for the bad sectors then takes the file's place, and a container's old file is kept.

A file that could not be read at all is written anew, and then read back from the device. If that fails eight times in a
row, the disk has failed, and is replaced. Its node mounts it again if the file ever can be read.

A disk deletes a file only when the leaders of all the supernodes that may use the file have *released* it, and never
because a map or a timer says so. The disk asks for these releases in a *sweep*. A leader releases a container that its
state no longer names. It releases a previous owner's files of a slot once it has itself seen the owner's verified
copies, if the owner's disk still answers a read. A release names its term, and is void once the holder has seen a map
with a later term. A leader relies on no holder that has not yet seen its term. To see it, a holder waits for one deletion
at most, however many are due.

The one exception is a child of a split that a rebuild of the registry has left out (R8). It has no leader and no
fragments, so a disk deletes its copy of the parent's log once a later generation has been confirmed.

### R12. One fragment per node

A node that holds one slot of a supernode is given no other, so losing a node costs each block one fragment. Slots are
spread over failure domains, which are hosts and racks, as evenly as those allow. If disks are moved so that a node has
two slots of a supernode, only one of them serves, and the other slot is given to another node.

A previous owner may take a second slot only if the supernode would otherwise have no twelfth peer. It gets the new slot's
fragment of an old block only after the old slot's owner has a verified copy of the other, unless the block has none to
spare, or the two would wait for each other. If it was an absent owner, nobody waits for it any longer.
The new slot keeps its previous owners until the old slot's owner has caught up too.
An owner that hangs, is cut off or is full counts as no peer here. One that is merely slow does count.

A superseded owner (R20) has handed over all that it had, and yet stays in the map. If no other node can, it also takes the
slot of a node that is drained, or of a disk that is slow or full.

A node that is up without one of its disks may have made a new disk in a bare mount point, which vanishes when the drive
is mounted. So a supernode that has three slots on such nodes gives them no fourth. As a last resort, a slot stays in its
node, unless three others are still being rebuilt in that way. While a supernode lacks more than three disks, no missing
disk leaves the map.

### R13. Background work has a budget

Background work is rate limited, and is charged to the *budget* of every node that it touches. Containers with the
fewest fragments are repaired first, and are charged less.

Waiting for the budget is no failure: a leader waits for an owner as long as that says that it is at work, and meanwhile
goes on with its surveys and with more urgent tasks. Tasks that keep failing take turns with the rest. An owner says
that it is at work only while some fill on that disk waits for the budget or gets on, so a disk that hangs is not waited for.
No other work waits for a checkpoint that has taken 10 s, unless that is overdue and still being written (R19).

A scrub pass begins every `--scrub-every` if the last has ended, and otherwise after twice that time. The files that have
waited longest go first. A disk forgets its checks when it restarts (R8), and goes on where its peers have got to.
What all of them have forgotten goes first. Each check evicts its file from the page cache, and so reads the device.

A full disk refuses only new blocks, and condemned ones (R15). It keeps a *reserve* of free space, with which a full
grid can still delete, collect garbage and compact. Each disk reports what it may hold before it is full, and moves,
stand-ins, splits and drains are planned by that: a slot goes only where it leaves a twentieth of that free. A
split that would only level the disks is made only if every owner has that room for a second copy of its slot.

Work may use the more of the reserve, the more it helps to free space. Of a file system of up to 8 GiB,

| This | Leaves free |
|---|---|
| A repair, which uses the reserve only if a container lacks two fragments or more | 1/12, and room for a checkpoint |
| A rewrite that leaves the disk fuller, since it lacks the sources or a sibling still needs them | 1/16 |
| A repair of a container that has no fragment to spare | 1/16 |
| A rewrite that frees space on the disk, or mends a file | 1/32 |
| A checkpoint | 1/64 |
| A log | 1/1024 |

Leaders plan only what fits on every owner, and otherwise report that they lack room. They also do while a full owner
lacks the checkpoint. A rewrite needs room on 12 disks, so where room is scarce, all leaders take it from one disk after
another in the same order, as locks are taken. A checkpoint that some peer cannot write is deleted on the others, and
is tried again once all have room for it or the state has changed.

The check of a last batch is asked for whether or not it fits, and a disk that has no room refuses it before it fetches anything.
As an open bug, it fetches first if that batch is all that the container holds
([952](bugs/952-a-last-batch-is-fetched-without-room.md)).

Free space counts only as far as there are inodes for it. On a file system with under 8 GiB free, part of the reserve is
a file, the *ballast*, which shrinks as writes need it.

Other programs can take the rest, and whatever is freed. But a lookup needs a term, and a term needs its peers to save a
map and a promise. So each disk has an *overflow* for its journal: two files that are allocated beforehand, in at most
an eighth of the file system, and only overwritten in place. While the file system is full, commits without fragments go
there, and the files are read with the journal's edits laid over them in memory. A mount that has no space for a replay
does the same. The overflow keeps only the net effect of its edits, so it lasts for any number of terms. Batches may
take half of it, and a peer that is catching up three quarters. Once there is space, the edits are written to their
files, under the same mount. An owner that has no room for the log gives its slot back to a previous owner, however full
that is.

## Size limits

### R19. What can be written can be read back

Whatever a node writes or sends is either cut into pieces of a bounded size, or refused by its writer at the very limit
that its reader applies. So a node can always start, whatever clients have sent it.

| What | How it is bounded |
|---|---|
| The journal | A commit of any size is written in frames of 1 MiB, and a replay holds one frame at a time. |
| A batch | It is complete at 8 MiB, counted by the real size of its records. A leader refuses to add over 16 MiB at once, which no write or record needs. A peer refuses a manifest that it could not read back. |
| A log | It is read, copied and trimmed in pieces. A trim writes a new file and renames it, bypassing the journal. |
| A checkpoint | Index entries, children, roots, containers and damaged blocks all lie in pages, and are written, sent and read a few MiB at a time. Only tables of a bounded size, such as the tokens (16 MiB) and the audit log (8 MiB), share one frame. |
| A round or an audit | Its counts, and all that it sends and receives, are sorted lists that spill to disk (below). Children are read 4 MiB at a time, and pulled in replies of 1 MiB. |
| A message | The sender of a message over 64 MiB turns it into an error. |
| Hints | Each token has a quota in each supernode. They lie in pages with the roots, and count towards a split. |
| The map | The coordinator stores no map over 48 MiB, so that each fits into a message. |

Checkpoints run under the budget (R13) and writes do not, so without backpressure a log could grow without end. A log's
limit is twice the length at which a checkpoint is due, plus the size of a round result on every block, plus 64 MiB. At
half that limit, the checkpoint takes priority over every repair but those with no fragment to spare. A token's
writes are refused, with an error that says to retry, once it has written three times as much of the log as is still
free. So one token stops at three quarters of the limit, and the others go on. At the limit, all clients' writes are
refused.
Deletions, and the lifting of holds, go on up to twice the
limit, and garbage collection and repair go on regardless.

A node keeps 64 MiB of the lists of all its rounds and checkpoints in memory, and spills the rest to temporary files on
their leaders' disks. Each round also has buffers, of well under 64 MiB. Spilled pages are checksummed, and a round that
cannot read a page back is run again (R18). Spilling may use part of the disk's reserve, but leaves free space for the
round result. Pages stay in memory beyond the limit only if the disk has no such space left, since a full grid must
still collect garbage.

Metadata is replicated, not erasure coded: all 12 peers have all of it. So a supernode's size is its blocks before
erasure coding, plus 56 bytes for each index entry, 36 for each child, and its roots. It splits when that size is about
`--split-at`, or at 4 GiB of metadata alone. The roots of its largest key are left out, since no split divides a key.
The planning of moves counts the metadata in full on every slot.

A client can aim all its blocks at one home. After at most 16 lopsided splits the prefix has the whole home, and goes on
for up to 31 bits into the hash, where splits are even again. A supernode with under half of the mean share of the
addresses is *narrow*. Moves are planned by shares, but a narrow supernode counts for its bytes, so a crowded home
spreads over all disks. However low `--split-at` is, a narrow supernode splits only at about a container's size.

## Beyond the promises

### R20. The last copies are never deleted

No disk deletes its file of a container that has a damaged block. While a supernode has lost blocks, no disk deletes its
file of any container that is in use, and only a slot's owner deletes any other container of that slot. That holds
whether or not the map still names the disk, which may have been replaced long ago, or given up by an operator.

Not knowing of a loss is not enough. A disk that is not the slot's owner deletes a container only if the leader has a
survey of its own in which no block is out of reach, and has just heard that 9 of the owners, and 9 of the holders of
each container, still answer a read. Until then the disk is told to ask again.

Every disk asks for a release before it deletes (R11), so the request tells the leader that such files exist. The disk
then becomes a previous owner again, reads and repairs use it, and a block that it completes stops being damaged. The map
marks a disk that it has taken back as a *stray*. The grid had already stopped relying on that disk, so it does not
count among the silent or given-up holders that make an unconfirmed block count as lost (R6).

The state does not say where a block used to lie, so the grid cannot use a disk for blocks that were rewritten after it
left. The disk's own log does say, and is kept with those files. The [recovery tool](../docs/format.md) then puts old and new
fragments together. An owner would lose that log and those files. So a disk that has missed a whole term first links them
into `rejoined/`, if a loss is suspected or more than 3 slots are unproven, and if it has room to copy the log. It frees them once
every leader has ruled out a loss.

A failed disk asks for nothing. So one that has been given up stays a previous owner while it answers reads, until the
slot's owner has caught up.

Lost blocks stop no split and no move. A new owner copies what is left of them, and the previous owner is then
*superseded*: it stays in the map and keeps its files, but its node counts as drained. Since such a move frees no space,
the slots of other supernodes are moved first.

So giving a disk up destroys nothing. It only tells the grid not to wait for that disk. Even so, `node forget` refuses
if the disks that are up have under 9 fragments of some block, unless it is given `--accept-data-loss`. That goes for
any disk, since a disk that the map no longer names may have the last copies, and for unconfirmed blocks (R6) too. It takes no report's word for a device: the coordinator first has every disk attest (R6), and counts only those
that answer a read within 2 s.

A term that ends on 7 or 8 answers can lose acknowledged batches, if all come from old copies and the registry's record
is gone too (R5). So the map records each such end for good, as a *cut*: the supernode, and the position up to which
nothing can be missing. A disk that returns with batches beyond a cut first sets all its chains aside for the recovery
tool, by hard links and copies. Only then does it save the map, sweep, or let a leader count on its files.

A disk of the node that has turned up in another node counts for nothing there, since it may be an old copy. It takes the
original's place once the node is given up. If the original comes back after that, its id is in use. So while a loss is
suspected, a node gives a new id to any disk of its own whose id another node is using, and that disk is then a stray.

### R22. An abandoned supernode starts again, empty

An operator may *abandon* a supernode while under seven of its disks answer. With seven, that would be a way round locks.
The supernode then begins a new *life*: an empty chain on 12 working disks. The map records that for good, and each disk
sets its files of the old life aside before it acts on that map.

| No number is used again | It goes on above |
|---|---|
| Terms | The next multiple of 10¹⁷ |
| Versions | The time in milliseconds, and 10¹⁰ for each life |
| Tokens and domains | 20 million for each life. Those in the longest log that is left stay, and the rest are revoked. |

Its references are gone, and other blocks still point at its own. So rounds *recount*: they mark from the roots, and pass
over the blocks that it lacks. Writing such a block again heals every tree above it.

| Until | The grid |
|---|---|
| Receipts from before have been counted (three rounds) | Kills nothing, and makes an *orphan* of each block that it would condemn |
| Three rounds in a row miss no block | Recounts, and has the supernode fail every roll call (R10) |
| 30 days have passed, or `gc --free-orphans` | Keeps the orphans, as condemned blocks that no kill drops |

## Policy

No promise rests on anything in this section. The numbers are the code's constants, and the project's
[journal](README.md) says how they were chosen.

### When a peer is replaced

A batch needs all 12 peers, and a disk serves many supernodes, so one stalled disk soon holds up most large backups. An
owner that holds up writes is therefore replaced at once by a *stand-in*: another disk, which copies the log and takes
the new batches. It is the least loaded disk that may, and among equals the one that the fewest other waiting supernodes
could use.

Each replacement is more work for the grid, so load must not be taken for failure. The failure detector therefore does
not go by how long batches take. The coordinator sends each node a *heartbeat* five times a second, nodes *ping* those
that they are waiting for, and each disk measures itself. A node that is late with a heartbeat or a ping is a *suspect*,
and up to 24 other nodes, its *witnesses*, are asked to ping it.

| An owner is | When |
|---|---|
| down | Its disk has failed, or its node refuses heartbeats or answers none for a second. The node gets 2 s if witnesses still hear it. |
| cut off | Its node answers heartbeats, but most witnesses miss it. |
| slow | One of three delays is over four times the median of the disks that have slots, and an allowance more: its disk's *service time*, for one sync (20 ms) or one read (0.1 s) whatever the queue; the time for which commits have waited while the disk completed nothing (2 s), or a read has hung (10 s); or the time by which its node is late with heartbeats without computing (0.1 s). As a last resort, it gives a leader no sign of progress for 6 s, beyond what its disk's queue explains. If more than 3 peers do that, the leader's disk counts as slow instead. |
| full | Only its reserve of free space is left. |

A disk that is late with any job times reads of one page, which must all be slow for 10 s. They do not count for two
minutes after a read has failed, since repair mends bad sectors. A round may go for minutes without a commit,
so its leader awaits a test write every 5 s in place of one.

A delay must last for as long as it would take to sync two files for each of the disk's slots, since the kernel's
write-back can hold up a sound disk for some of that time. Its terms then end a few at a time: about as many as
there are nodes.

The timeouts grow with the grid's *latency*, which is how late the heartbeats of all but the three slowest nodes have
lately been (in a large grid, all but one in twenty). A verdict on which witnesses agree waits for one such round trip
more. One that rests on a single observer waits up to eight times as long. No observer counts time in which it did not
run itself.

In a partial network partition, a few nodes cannot reach a few others, while the rest reach both groups. Only the leader
needs to reach all the peers, so no peer is replaced. A leader that the partition affects makes way for a peer that it
does not.

A coordinator may miss nodes that the witnesses hear. It replaces them only if the next term would have 12 peers, and
otherwise leaves a term that may be writing alone. If the term must end all the same, those nodes have the last pick of
the spare nodes, and else stay peers under the mounts that they had: they get the map from other nodes. While such a node
owns a slot, or could stand in for a dead owner, the coordinator offers its lease to the others. So that this holds for
nodes that return too, the witnesses ping all that are down while some owner has been down for 5 s. Pings do not say who
answers, so they do not count for a node at whose address the coordinator finds another process.

The disk that was replaced is the slot's *absent owner*. If it is back within `--rebuild-after`, it gets its slot back
and fetches what it missed. Otherwise, or as soon as some container has no fragment to spare, the slot's fragments are
rebuilt on the stand-in. A disk that keeps failing must first wait out a probation, which doubles each time. A slow
disk is timed with test writes that nobody waits for, and stays away until it has done well for 32 s. One that
gave its leader no sign of progress stays away until its node echoes messages of several packets.

A disk that has kept a leader waiting also stays away while its node can call no other, since it could fetch no log.
What such a node says of its links is no reason to change a leader.

Replacing an owner can also do harm, so there are three exceptions:

- **Too little redundancy.** An owner that is merely slow stays while 3 slots are behind. One that is cut off, or has
  let no write through for 6 s, does not.
- **A nearly full grid.** A full owner stays while the grid is rebalancing, if more than 3 of the owners are nearly
  full. Stand-ins cannot relieve so many, and would stop the moves that can. One whose slot has yet to be moved to it or
  rebuilt on it does not stay, since those moves wait for that slot. It is replaced for good, with no absent owner to
  wait for. So is any owner that the grid itself has filled, and any full one while more than 3 are full. Neither holds while blocks are lost.
- **A general stall.** When many nodes seem slow, at once or one after another or during a large
  failover, they probably share a cause. Only one of them is then replaced every 10 s.

A full owner stays while 3 other slots are behind, as a slow one does, only if more than 3 owners are full. A disk that is on probation
stands in, as a last resort, for an owner that is down, hangs or is cut off.

The model is at the top of `crates/protocol/src/detector/mod.rs`, and
[the journal](099-one-failure-detector.md) says how it was chosen.

### Writes

A batch costs 24 messages and 12 syncs however little is in it, and a supernode gets only a few new blocks at a time. So
work is batched wherever it can be:

- **Group commit.** The writes that arrive while a batch is in flight form the next. A disk waits 2 ms for other
  supernodes' bulk batches, and syncs once for them all.
- **One write-ahead log per disk.** That one sync is of the disk's journal, through which changes to all its files are
  committed. A *direct write*, which is 128 KiB or more of fragments for one container, bypasses the journal on a disk
  that syncs quickly, and so is not written twice.
- **Flushes.** A segment of the journal is deleted once its files have been synced, which costs a seek for each. So it
  grows to 2 MiB for each file that it touches, between 64 MiB and 2 GiB. With more than 32 such files, appends wait in
  memory until a file has 1 MiB of them, since the kernel would write all the files back at once and stall the disk
  ([135](135-flushing-hundreds-of-files.md)).
- **Relief.** A node may lead over one and a half times the mean share of the addresses, as after a failover. Gateways
  then verify and erasure code the bundles for it, so that the grid does not wait for that one node's cores. A gateway
  whose own node has two thirds as many writes waiting does not. One with none waiting relieves any node that has four.
  A gateway codes one bundle at a time, and leaves those that come meanwhile to their leaders.
  No gateway codes the writes of a token that has lately written little, since those go ahead for the leader's cores.
  They may use the gateway's second window too.
  Once two writes wait at such a crowded node, its own gateway tells each stream of bundles, once, to use another.
- **Announcements.** In a query, a client can announce that it will write the blocks that are missing. Other clients
  that ask for such a block in the next second or two are told to expect it. So an update that reaches every machine at
  once is mostly sent once.

### Backpressure

A busy grid is not a broken one. Its queue is at the clients, where it costs nothing, so no timeout fires because of
load.

- **Seats.** A client asks its gateway for a seat, and sends a write only once it is admitted. Up to 512 KiB
  goes without one while the grid answers quickly. Such a write waits for the same turn, for 10 s at most.
- **Who admits.** A large write for one supernode waits at that supernode's leader, which so sees all that is meant for
  it. Any other write waits at its gateway.
- **The window.** A node lets 4 to 32 MiB of writes be in flight. Small writes, up to 1 MiB, have as much again. The size
  follows the writes' measured delay, so that window × delay is 4 MiB·s: 32 MiB up to 125 ms, and 4 MiB from a second.
  A node that leads more than its share gets up to three times as much.
- **Fair shares.** Tokens take turns, and so do the streams of a token. Those that have lately written less than the mean
  may use a second window, so a lone client does not wait for a crowd. In a leader's batches, tokens take turns again,
  with each other and with repair and garbage collection, and roots and other small records go ahead of bulk writes.
- **Stalls.** A write that takes three times as long as is usual for its size, and a second at least, leaves the window,
  and holds back further writes to its own supernodes instead, though a large write holds back no small one. A token with
  128 MiB of such writes is held back altogether.
- **Reads** wait for seats in the same way, at their gateway. Its window is of blocks. It grows while reads take under 2 s, and
  otherwise shrinks to one read. Reads of under 32 blocks have a window of their own. Tokens and streams take turns, one
  token may fill a window, and all together two. A client waits, for its turn and then for its reply, as long as its
  gateway's reads make progress. But a read that has waited 6 s is sent to another gateway, once, unless in the last
  five minutes three streams have competed for a window there, or its reads have met a queue at a disk: where there is no crowd,
  the gateway may be what is slow. A read leaves a crowd too once most nodes say, with their fragments, that their own
  gateways are free.
- **Busy holders.** A disk runs 4 large and 8 small reads at once, the oldest first, and tells the others every 2 s
  whether its queue moves. A gateway keeps the fragments that it has, and gives a holder up only after 30 s in which the
  queue has not moved and no bytes have arrived, or once the node is silent.
- **Slow links.** A late piece of a log or a checkpoint is asked for again only once a ping on the same connection has
  overtaken it, its sender is silent, or a minute has passed. So peers that share a slow link do not add to its queue.
  A client's call is timed by its silence, and [sized by its link](../docs/streams.md). What a slow client holds at its gateway
  stays charged to its token.
- **Disks.** Fences, promises, maps and prompt batches without fragments are committed ahead of bulk writes. A leader
  sends a batch again only if the peer is not still writing it.
- **Failovers.** While a leader's disk is between two terms of any supernode, that leader holds its large writes back.
  It goes on doing so for one and a half times as long as the failover took, up to a second, so that the small backups
  that have waited finish first. No write is held back for more than 2 s.
  A write with a leader's seat, whose term cannot take it, waits there for the term's end, for 2 s at most. If the same
  disk leads the next term, the write is checked and proposed there as a retry would be, but not sent or coded again.
- **Priorities.** Heartbeats and fences, lookups, reads, background work, small writes and large writes each have
  connections of their own. Verifying the greedy tokens' writes takes turns for the cores with all other work.

The journal: [admission by measured delay](102-admission-by-measured-delay.md).

### Finding a base

A backup builds on an earlier one, its *base*, whose key may have another date in it. A listing would ask every
supernode, so the grid keeps *hints* instead. A key's *stems* are the key without its times (dates, times of day, Unix
times, and the names of months and weekdays), and up to four more that also leave out one other number or identifier.
Once a gateway has written the root of a backup of 2 MiB or more, it notes the key under each stem, in the supernode to
which the domain and the stem hash. It waits 2 s for that at most, and ignores a failure.

Asked for a key's bases, a gateway looks up the key itself, and the last key under its stem without times. Only if that
finds nothing does it try the other stems. They lead from `night-10` to `night-9`, and from a new host to its neighbour.
With a date in the key this takes three calls, on a grid of any size. The client then lets the content decide.

Hints are records in the chain, so they survive failovers and splits. They name keys, not trees, and so protect nothing
from garbage collection. Each token keeps its own two newest keys under a stem, and falls back on another token's if it
may read that key. A token's hints take at most a quarter of its `--room`, or 16 MiB, in each supernode, beyond which its own oldest
go, and a hint is dropped once the supernode gets one that is 100 days newer. A full disk takes no hints.

### Restores

A block that is read on its own costs nine seeks. So blocks that are written together lie together, and compaction and
splits keep them in that order.

A gateway asks each disk at once for all that a read wants of it, and neighbouring fragments are read in one piece.
An old stream lies in the bundles of many nights, and a restore comes back to each for a few leaves at a time. So a peer
reads ahead: the whole 256 KiB in which a fragment lies, which is about its share of a bundle. The kernel's page cache
keeps the rest until it is asked for, which puts a node's spare memory to use.

Reads are hedged, so a restore waits for no single node. If a holder takes three times as long as most, and 100 ms more,
its fragments are decoded from the other holders'. If a leader takes over 200 ms to say where blocks lie, and for 200 ms
more answers no ping, its peers are asked instead (R7). The gateway checks each fragment and tells the leader of any
corruption, and the client checks each block (R2). While most holders are slow and making progress, no read is hedged.

A fragment that a disk fails to read counts as missing only under a proven bad sector (R11), or if its file has vanished
from a disk that works. After any other error its holder counts as silent, so the block is out of reach, and not lost.

### Finding a gateway

P1 is of no use to a client that knows only three gateways, since those three may be down. And a restore often begins on
a new machine with nothing but a configuration file. So `token create` writes up to 32 gateways from all over the grid
into that file, and naming fewer than four by hand earns a warning. All addresses of a DNS name are tried. A running
client learns more gateways by itself.

### Epochs

An open backup can *postpone* the epoch in which its receipts would expire, until it has renewed them, for 30 s at most
(`--postpone-at-most`). Safety does not depend on that: a backup that sleeps through two epochs is told that its
receipts have expired, and nothing incomplete is acknowledged.

A postponement lasts until it is withdrawn or its connection closes, since on a slow link the next may wait behind many
writes. A gateway that hears no coordinator says so. Its client then asks three others, and moves on if one of them does.

## How the client writes

The rest of this page is not a format, but tells how our client keeps the grid busy with few calls, in bounded memory.
It has at most 36 MiB of the stream in flight, its **window**. The leaves under one of the lowest pointer blocks are a
**segment**. A stream of under about 4 MiB skips the next two sections, and so takes four round trips at most. If
up to 2 MiB of it is new, it takes two: the query, and a `Commit` with the blocks and the root.

### It builds on a base

The **base** is an earlier tree, usually last night's. The grid [names up to four candidates](../docs/design.md#finding-a-base),
and `--base` puts another in front. The client reads the base's pointer blocks, and looks its own leaves up there by
their hashes, a third of the window at a time. For the blocks that it finds, the gateway derives receipts from the
receipt for the base's top (R21), and no leader is asked. Only then is their data freed. If the gateway refuses because
a block may be lost (R10), the client queries the leaves at their addresses in the base, and writes the missing ones
there. That heals the older versions too. If the base has a leaf at several homes, each segment takes the nearest copy.

While `Hello` says that a loss is suspected, the client also **heals the versions that are not its base**: up to 1,024 of
its key, and of the keys that differ from it only in a date or time. For each batch it reads their pointer blocks over
the same part of the stream, queries those of their leaves that have the hash of one in the batch, and writes the missing
ones, at every home. A small stream goes by a `Hello` of the last second.
`--base-version` does the same for one version, which is also the only candidate. No root is written then, unless it is another key's version.

A directory's unchanged files come as stored subtrees, without their data. If such a subtree is no hit, the client reads
its pointer blocks, queries its leaves, and writes the pointer blocks again. The files are read only if a leaf is missing.

A file or a disk can be read twice, so there a leaf's data is freed as soon as the base is seen to have it. If the
gateway then refuses and the leaf is missing, it is read again. Should the file have changed at that place meanwhile, the
backup fails, and writes no root.

The client keeps about 4.5 GiB worth of the base's pointer blocks, and reads up to 1 GiB ahead of its position. For all
that it has read it also keeps **anchors**: a hash of each segment's last three leaves, with the segment's offset. A
segment that matches an anchor moves the position there. When a stretch of the stream is found nowhere, the client reads
128 times as much further on in every candidate, for more anchors. So it finds its place again after an insertion, a
deletion or a move, and the content decides between the candidates. After a deletion of more than a GiB, up to 1% of the
deleted size is taken for new data, though the probes below may still find it. However small a base's leaves are, the
client reads of each candidate only about a tenth of the stream's size so far, and 16 MiB.

### It chooses homes

What the base lacks is gathered into a **wave**, until that holds a third of the window or spans 128 MiB of the stream.
Under `exact` placement, each new leaf stays at the home of its own hash. So it does under `grouped` if it is a run of
one byte, or if the wave has few new leaves: under one in 32 of those that it spans, or under 16. Otherwise:

1. The wave's new leaves are cut into **bundles**, by the rule that ends a pointer block.
2. The client asks for each bundle's least hash, its **head**, at that leaf's own home. If that supernode is stalled,
   the next least hash takes its place. Up to 16 more of the wave's least hashes are **probed** in the same way.
3. The homes of the hits are asked for all the wave's new leaves. So are the homes that had some of the last wave.
4. Leaves within 12 MiB of one that was found are probably shared with other clients, and go by their own hashes.
5. If enough are left, the rest of each bundle is written in one call, to the home of its head.

Once 128 leaves in a row have found nothing, the stream counts as **private**, and probes nothing until a head is a hit.

A pointer block over a new bundle shares a home with up to 63 of its neighbours, so that the next backup reads them in
one call. Other pointer blocks go by their own hashes.

If `Hello` says at the start that a home is down, the client adds 0x9e37 to it, as a 16-bit number, until it finds one
that is not. It then derives no receipts, and reads nothing of the base from there. A directory or a disk that would reuse
a block at such a home is read in full.

### It writes what is missing

For each wave the client

1. asks whether the grid has the pointer blocks, except those over a bundle or a changed segment of the base. Everything
   under a pointer block that the grid has is already stored;
2. asks for the children of the others, except those that it knows about;
3. compresses and writes the missing leaves;
4. writes the pointer blocks, level by level.

A small stream, and one whose last wave was all new, takes steps 1 and 2 together.

These queries, and that for each bundle's head, are **announcements**: the grid notes for a second or two
which blocks it has called missing, and tells later askers that those are expected. So when many machines find the same
update at once, mostly one sends it. The others ask again, five times in 0.8 s, and then send what is still missing. So
a client that has died holds nobody up for longer. A client writes its own heads before it waits, so no two wait for
each other.

A receipt is kept only until its parent is stored. While the client has any receipts, it tells the grid each second how
old the oldest is, and renews them when the epoch advances (R14). If they expire all the same, it asks for their blocks
again. If some blocks are gone, a small backup starts again, and a large backup fails without writing a root.

A call that fails is made again at another gateway. The client leaves a dead or frozen gateway within two seconds. It
leaves a gateway that is alive but does not answer after 15 s, or after a minute if the call carries blocks, and each
further attempt gets twice as long.

A call is timed by its silence, not by its length. While a slow link is moving bytes, in either direction, neither those
limits nor `--timeout` run, unless the same call keeps failing. Behind such a link, a silent gateway is given the time
that 64 KiB would take, or four times the longest gap of the last minute, up to 30 s. The first write or read is of 256 KiB, and later ones grow or shrink
until each takes about 4 s, with three in flight. So a connection that breaks loses little. On a quick link, calls have
their full size after one or two.

Nor do they run while a read waits at a busy grid whose reads are moving. If they stand still for 10 s, a read that is
waiting for its turn tries another gateway.

A root request keeps its id and epoch through all retries, so it makes at most one version. If an attempt went
unanswered and no later one succeeds, the client says that the request may or may not have happened (exit code 75).

## How the client reads

It first looks at the root's facts, since [some versions are no files](../docs/api.md#roots).

The client reads 64 pointer blocks at a time, and fetches leaves in batches of a third of the window, three at once.
They stay compressed until the reader is nearly there, and are then decompressed and hashed by up to eight cores. So a
restore of any size holds about four thirds of the window at the most, and a cache of 4 MiB for pointer blocks and for
leaves that repeat, such as a hole's. If a block is wrong, the client asks two other
gateways before it gives up. A restore of twelve windows or more (432 MiB) takes turns at three gateways, and each turn
fails over by itself.
