# The log holds decisions, and not requests

## The problem

Up to format 11 a log held each root *request*, and every replay decided it again: permissions, quotas, a copy's place
and the date patterns of a job's name. So a fix to any of those changed what old logs meant. It had happened once: format
11 placed copies differently from format 10, and a flag `Rules::OfFormatTen` in the state machine kept the old way. The
next two rules (a returned version is unproved; no displacement uncovers a deleted object) would have needed a third
value. In a rolling upgrade, two releases would have derived different states from one log, and nothing would have shown it.

The leader already worked the outcome out before it logged a request, to keep refusals from filling the log. It then threw
that result away.

## What was built

`Roots::decide` runs on the leader only, at the request's place in its batch. It changes a copy of the roots only by
*effects*, so the roots that it foresees are those that a replay gives. The log holds the effects and the answer.

| Choice | Options | Taken, and why |
|---|---|---|
| A changed lock or hold | An effect for each field; or the whole root again | The whole root. One effect does for new versions, locks and amendments, and for fields yet to come. It is up to 16 KiB, but the request was already charged for an answer of that size. |
| The answer | The root again; or its number | Its number. A root would be in each record twice. |
| A deletion | Each number; a selector such as "through N, and the late copies"; or runs of numbers | Runs. A list takes a megabyte for 100,000 versions, and a selector is a rule. A run is all of a domain's live versions in a range, and says which tombstones they leave. Deleting 2,000 versions with gaps between them takes under 200 bytes. |
| Other records in the batch | Apply each to the leader's copy; or end the batch | End the batch after `Advance` and `SpreadCopies`, the only two that change what `decide` reads. Both are rare, and an `Advance` is slow to apply. |
| A refusal that the gateway has decided | A kind of action; or a field beside it | A field. The first plan was `Action::Refuse`. But an earlier attempt may have deleted something, and its retry must still wait for the tickets that relied on that (R24), so the action has to stay known. |

Versions whose tombstones alternate in kind make a run each. Beyond half a million runs a deletion is refused, with the
advice to delete the older half first, since the record would not fit into a batch (R19).

P1 to P4 hold as before. A decision is made on the acknowledged state plus the earlier records of its own batch, and a
batch takes effect whole or not at all, so no decision outlives the state that it was made on.

`RootRequest` has an `Action`, an enum of six. The 96 combinations of the old fields are now met only where gRPC is
decoded; 13 of them mean something, and a test goes through all.

**Still decided at replay:** whether a block's receipt is honoured (by the epoch alone), a token's number, and what the
tables of jobs, hints, tombstones and audit events drop when they are full. A change to one of those is a change of format.

## No displacement uncovers a deleted object

`expire` kept a delete marker that hid a version, but `sync --deletions` did not: with a locked copy under a purged marker,
the mirror showed the object again. The rule is now the leader's, so it binds every deleter, and also holds if a copy
arrives between a deleter's listing and its request. A lifecycle rule removed a lone marker by a plain deletion, which had
that very race; it now sends a displacement. A plain deletion of a marker stays allowed: that is how S3 undeletes. A mirror
must be able to follow such an undeletion, and may if it names the uncovered version as the successor.
