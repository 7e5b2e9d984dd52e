# 2456. A mirror knew only good and bad copies

**Who found it.** A reading of `sync` beside the judge of retention.

**How it showed.** A mirror deleted its last copy with all mounts in favour of one that lacked a mount, though the
source still had such a version. Files had kept changing in each, so none was good.

**The cause.** `sync` had a test of its own, with two grades.

**The fix.** It uses the judge's `Grade`.

**The test.** `r23_a_mirror_gives_up_no_copy_for_a_worse_one_while_the_source_has_one_as_good`.
