# 2409. A displacement escaped the limit on memory

**Found by** an independent test of the raw API.

**How it showed.** One `WriteRoot` of 4 MB with empty successors took 133 MiB of a gateway. A token may have 48.

**Cause.** As in [2307](../2307-a-commit-escaped-the-limit-on-memory.md), the codec did not know of a new list within a message.

**Fix.** It counts a displacement's entries too, in `WriteRoot` and in `Commit`.

**Test.** `a_flood_of_empty_successors_is_seen_too`.
