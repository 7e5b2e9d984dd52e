# 2063. `diff` misses a changed file

**Found by** an independent test of the backup client. Two versions restored other bytes, after a write through `mmap`
or rot at the source, and `diff` listed nothing.

**Cause.** It believed equal stamps, also where the backup had not.

**Fix.** Files are equal unread only if they lie in the same leaves. That costs reading both versions' pointer blocks.

**Test.** `diff_lists_a_file_whose_content_has_changed_under_the_same_stamp`.
