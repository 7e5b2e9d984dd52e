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

An old `sync` shows by leaving `awaits_source` out. The first cure (38b2e8fc) let its copies await their source, and needed two more
rules so that nobody vouched for one whose original was unproved. It was not enough: that `sync` also judges the target's policy itself,
so with `--keep-last 1` it copied only the cut dump, and exited 0. Hiding the policies from it would have falsified its `domain list`.
So its copies are now refused, and the three rules are gone.

**The price.** The machine that runs `sync` must be upgraded with the second site. And the old `expire` exits 77 for a series whose
newest versions are unproved, even where proved ones alone would have justified the deletion.
