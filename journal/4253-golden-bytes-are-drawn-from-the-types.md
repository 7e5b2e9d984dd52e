# Golden bytes are drawn from the types

## The problem

A level is only a promise if nothing can change it unseen ([4250](4250-one-level-in-the-map.md)). postcard writes no names, so a new
field in a type that is three levels deep changes a message, and every test within one release still passes.

## The options

| Option | Why not |
|---|---|
| A sample of each kind, written by hand | About 100 kinds and their replies. The variant that nobody thought of is the one that changes. Two fields of one type can swap places, and the bytes still decode. |
| Traffic recorded from the simulator | It changes with every schedule, and has no rare variants |
| `serde-reflection` | Not tried. By its description it knows a type by its name alone, and `Hint<Key>` and `Hint<Step>` share one. It gives layouts, and no bytes. |
| A hash of the source files | A comment would need a new level |

## What was built

`tools/golden` has a deserializer that makes values up. It meets every variant of every enum under a type, and writes one
line for each struct and variant: its layout, and a sample's bytes. The real serializer must give the same bytes. The macro
that declares kinds also lists them for the test, so none can be left out.

A line has all inner enums at their first variant. So a later variant changes no line, and a new level only adds a folder. A
level whose folder has the file `RELEASED` is never written again, and the one command that writes the others refuses to.

The price is that a rename shows as a change. Without names, a swap would not show at all.

**Rules** are held by six logs that fill the tables of tokens, audit events, jobs, hints, steps and tombstones, and that
damage, move and kill blocks. Their outcomes and their checkpoints have digests. The logs are spelt out, since a leader's
decisions may change within a level.

**Not held:** the names of a disk's files, the striped form of a payload, and the coding of fragments, which the fixtures of old
releases cover only for reading. Nor is it checked that a new variant is written only at its level, but in a log, where the
sequencer asserts it.
