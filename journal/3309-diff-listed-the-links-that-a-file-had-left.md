# 3309. `diff` listed the hard links that a file had left

**Who found it.** The two-site outside check, in 5 of 220 calls. An independent test of the clients had seen it too.

**How it showed.** If the first of three hard links was replaced, `diff` marked the other two with `m`. If it was the last, it did not.

**Cause.** [3153](bugs/3153-unread-files-passed-for-absent.md) compares the first path of each file, and counted paths that had changed themselves.

**Fix.** Only paths that are otherwise alike count. The outside check has not been run again.

**Test.** `diff_lists_only_the_hard_link_that_was_replaced`.
