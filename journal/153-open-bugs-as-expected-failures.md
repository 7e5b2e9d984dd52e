# Open bugs as expected failures

*2027-01-05*

A second look at d86f5c5 found 105 bugs, each with a reproduction. Until a bug is fixed, its reproduction is kept as a
test that is expected to fail.
