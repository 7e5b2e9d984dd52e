# 4040. Old clients took an unproved version for a good one

**The problem.** The `expire` of 9d180e52 judges by itself, knows no mark for an unproved version, and deleted the whole dump for
a cut one ([3650](../3650-breaking-the-rules-on-series-proof-and-copies.md)). Its `sync` is of the same kind: it drops the mark, so
the second site's own policy would do the deleting. The changelog asked for an order of upgrades, which is no cure.

| Option | Verdict |
|---|---|
| Show an old client an unproved version as a disowned one, which its judge does spare | Not built. `expire --now` waives that mark, the reason shown would be false, and an old `sync` would store it. |
| Refuse every displacement of an old client | Not built. A fleet that never pipes would lose its `expire` for nothing. |
| **Refuse only where a successor lacks proof** | Chosen. A displacement already names all versions on which its verdict rests, and their leaders already look for them. |

The mark never changes from proved to unproved, so the check needs no ticket of its own. A mirror is exempt, since it only follows
what its source has deleted.

An old `sync` shows by leaving `awaits_source` out, and its copies then await their source. An upgraded one vouches for them, unless
the original is unproved and the copy is not. A tombstone does not keep that mark, so an unproved version's no longer vouches.

**The price.** Behind an old `sync`, a second site's policy deletes nothing for the new copies. And the old `expire` exits 77 for a
series whose newest versions are unproved, even where proved ones alone would have justified the deletion.
