# 1261. Unfinished roots

## The problem

A first sync may take days. If it is killed, garbage collection removes what it has sent within three epochs, or at the
next `gc`.

## Options

| Option | Verdict |
|---|---|
| A file of state beside the sync | No. It would not keep the blocks. |
| A version with a flag, among its key's others | No. Lookups, conditions, locks, retention and S3 would each have to skip it, and it would use up the number that the copy is to keep. |
| A root in a table of its own, with numbers of its own | Chosen. Only garbage collection and a listing that asks for it meet it. |

A token has at most one for each key, and its next root of that key takes its place in the same step. Every two seconds at
most, `sync` gives the subtrees that have no parent yet a pointer block, and that such a root. The next sync never reads it:
it only finds those subtrees to be hits.

Naming a subtree costs about 75 bytes, and on a night of scattered changes tens of thousands of hits wait for their parents.
So hits are left out, unless the key had an unfinished root already, which may be all that keeps them. And a root is written
only once 4 KiB have been sent for each subtree that it names, which bounds the cost at 2%.

## What went wrong

An unfinished root that was on its way during the commit arrived after it, and stayed. It would have kept a deleted copy's
blocks for a week. The scenario of a killed sync found that, and the two now take turns.
