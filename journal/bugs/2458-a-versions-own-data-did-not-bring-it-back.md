# 2458. A version's own data did not bring it back

**Who found it.** Independent tests of lost blocks, on real processes.

**How it showed.** Three versions had deltas on lost leaves. `put --base-version` with each one's very data changed
nothing. And a version that [2206](2206-a-lost-base-broke-versions-for-good.md) had made restorable stopped restoring
two dated nights later, or after 16 versions of one key.

**The cause.** A healing put stored all the content whole, and then dropped it. A restore looked for substitutes only in
the newest versions.

**The fix.** A restore searches the whole series, beginning with the versions that followed its own. A healing put keeps
its tree as the version's *spare*, once it has read all of the version with it: each substitute must have the hash in
its delta, and every byte must equal the input.

| Where to keep the spare | Why, or why not |
|---|---|
| As a version of the key | Old data would be the newest, and push others out. |
| As a version of another key | It would be a job, be copied and expire by itself, and outlive an `rm`. |
| As a second tree of the root | It changes the format, collection and the commit check. |
| **As an unfinished root, under `KEY/.spare-of/N`** | Chosen. It counts for the quota, and is no version. The pass that gives up unfinished roots, and `gc --erase`, keep it just as long as its version. |

**What is left.** The grid cannot compare sealed content, so the version still counts as broken, displaces no other, and
cannot be copied. A delta that is itself lost has taken its hash along. Content that has moved by over 16 MiB is sought
in only 16 versions, the spare among them.

**The cost.** None until a read has failed. A restore that fails all the same reads a few pointer blocks of every
version.

**The tests.** `a_substitute_is_found_however_many_versions_have_followed_it` and
`a_version_that_has_lost_bases_restores_from_a_spare_of_its_own_data_for_as_long_as_it_lives`.
