# 2460. A held copy missed its original's legal hold

**Who found it.** An independent test of upgrades.

**How it showed.** 0.2.0 had copied an object in governance mode. After the upgrade its original got a legal hold and a
tag. The second site refused to delete the copy, but showed neither, and `sync` exited 0.

**The cause.** Since [2158](2158-sync-overwrote-annotations-that-were-not-its-own.md), a copy with a hold of its own
kept all its annotation. Every hold from before the upgrade counts as such.

**The fix.** S3 gives `sync` a function that merges two annotations: the original's tags, the later retention, and a
legal hold if either has one. To count only holds that have not ended would have cured this case, and left those that
still run.

A second independent test found that tags still stayed behind while the copy's hold was the longer. They now follow.

**What is left.** A root knows only that some hold is its own. So a legal hold that was copied onto such a root stays
until the second site lifts it. To lift it by a guess could lift that site's own.

**The test.** `a_copy_with_a_retention_of_its_own_keeps_that_and_gets_its_originals_legal_hold_and_tags`.
