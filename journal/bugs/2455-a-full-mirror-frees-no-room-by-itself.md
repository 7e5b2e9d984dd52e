# 2455. A full mirror frees no room by itself

**Who found it.** An independent test of `sync`, on real processes.

**How it showed.** A mirror was over its quota. The source deleted what had filled it, and wrote a small version. Every
sync exited 77, and deleted nothing.

**The cause.** R23: only a run that has copied everything deletes.

| Option | Why, or why not |
|---|---|
| Delete first if the target is full | The mirror of this very case is then empty until a collection and another run have passed. |
| Hold back only the series that have failed | The same, since nothing says whether `monday` and `tuesday` are one series. |
| Let a mirror exceed its quota by what it is to delete | Blocks are shared, so nobody knows that amount beforehand. A stolen token at the source could fill the second grid. |
| **Keep the rule, and name the copies** | Chosen. Only the operator knows whether the mirror can do without them. |

**The fix.** The refusal stays. If the target denies a version, `sync` names each copy whose original has been deleted,
with the command that removes it.

**The test.** `a_mirror_over_its_quota_keeps_its_copies_and_names_those_that_would_make_room`.
