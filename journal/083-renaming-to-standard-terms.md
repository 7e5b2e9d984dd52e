# Renaming to the field's standard terms

*2027-01-05*

## The problem

The code had a private vocabulary. It said patience, rift, deed and coding, so an engineer who searched it for timeout,
partition, audit or erasure found almost nothing on those subjects. [The earlier work on
terminology](059-terminology-and-checked-documents.md) had given each word one meaning and put it in a glossary, but had
not asked whether anybody else uses that word. This entry overturns that choice.

Lines of Rust that have the word, by `git grep -ic WORD COMMIT -- '*.rs'`:

| Word | 5139007 | 7f15045 |
|---|--:|--:|
| timeout | 143 | 512 |
| partition | 35 | 83 |
| audit | 120 | 317 |
| erasure | 5 | 41 |

The later commit also has the code of the defect fixes that came in between, so not all of the rise is the renaming's.

## What we did

1. **A script renamed identifiers and prose** in 556 files (f5b81f8), and regenerated the mutation patches. The
   [journal's index](README.md#old-words) has a table of the words.
2. **Reading did the rest.** Comments, and the names that the script had left, were rewritten by hand.
3. **The node's largest types were divided** into types with their own state:

| Before | Now, among others | Commit |
|---|---|---|
| `node/context`, which the whole node shared | `LocalMap`, `Rpc`, `CoordinatorLink` | 80e9b92 |
| `Peer` | `Terms`, `Checkpoints`, `LogReader`, `FragmentReader`, `Filler`, `Sweeper` | e294336 |
| `Gateway` | `Router`, `BlockReader`, `Postponements` | 3ed3ffe |
| `Leader` | `Chain`, `Sequencer`, `Reconciler`, `Collector` | 81d10f5 |

## Did behaviour change?

The simulator's trace hash covers every message and every write, with its virtual time. With `--seeds 0..40` it stayed
`12d03dc2ec57c1ee` from 49d37c6 through each of the four steps in that table.

The script's own commit does change the hash, since the texts of errors travel in messages. The evidence there is
weaker: 200 seeds took the same 11,039 virtual seconds before and after it.

## What went wrong

The script damaged two kinds of string literal, in which "order" was not prose: the name of an SQL table, `orders`, and
the gRPC path `Operator/Order`. Tests and reading caught them.

## Kept on purpose

- HYDRAstor's words, such as supernode, peer, fragment and retention root.
- Flags and stored formats.
- The JSON fields of `gridvault bench`.
- The names in mechanisms that are to be replaced: failure detection, the relay and regrouping.
