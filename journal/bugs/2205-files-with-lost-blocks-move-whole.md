# 2205. A full grid with rot stayed full after it had grown

**Who found it.** It was a known issue ([1902](1902-a-full-grid-with-lost-blocks-grows.md)). An independent test showed it on real processes.

**How it showed.** Twelve full nodes had lost a block in each container. Six were added, and backups were still refused.

**Cause.** A previous owner kept all of a slot's files while the new owner lacked any fragment.

**Fix.** Files are judged one by one again, with the two changes to placement that had been reverted along with that. The revert was for a container
that a rescue has partly emptied, whose garbage may be the older coding of a block that is lost elsewhere. So a file that has anything damaged or out of reach
now needs more: the new owner *takes it over*. It copies every byte for which it has no verified fragment, garbage and corrupt fragments included. Only
then is the old file released, and only on a disk that is over half full. A file with a bad sector, a gap or side files stays.

| Option | Why not |
|---|---|
| Release only the files without lost blocks | Here nearly every byte was in a file with one. |
| Keep the corrupt fragment as a side file | Its place in the new file is blank anyway, and a reader of stripes looks there. |
| Free the links in `rejoined/` with the file, as before the revert | They may differ from the file that was taken over. |

**Tests.** The last two in `tools/sim/tests/full.rs`, and the mutations `a-file-with-holes-replaces-a-last-copy` and `r20-bad-sectors-are-taken-over`.

**Left.** Files with bad sectors keep their room, since the errors may pass.

**Cost.** While blocks are lost, a move from a crowded disk also copies the garbage of their containers.
