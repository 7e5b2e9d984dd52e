# Open bugs as expected failures

*2027-01-05*

A second look at d86f5c5 found 105 bugs, each with a reproduction. Until a bug is fixed, its reproduction is kept as a
test that is expected to fail.

**The README is the list.** `scripts/check/known-issues` runs what its "Known issues" links to, and fails if a
reproduction is not linked there. A second list would soon have differed from the one that users read.

**No outcome fails the check.** Many of the bugs are races, or need root, loop devices or a quiet machine. If an
unexpected pass failed the check, a commit could be refused by chance. So each is printed as still failing, now passing
or not run, and a person decides.

**The scripts are kept as they were written,** with each area's own small library, since they had been seen to fail in
that form. They are not up to the standard of the tests, and need not be: a fix replaces its script with an ordinary
test, and the last fix in an area removes the library.

**What a fix left open is listed too,** with a reproduction where a short one could be written, and so is what was seen
once or only suspected.
