# 2062. `--at` picks another version

**Found by** an independent test of the backup client. `14:30 CET` was read as UTC, also by `rm`. And one version that a
slow clock had dated was given for every earlier moment.

**Cause.** The parser of mail dates takes any unknown word for UTC, `PM` included. The choice took the last version
whose date fitted.

**Fix.** Only offsets and the names of UTC are taken. A time is refused if an older version is dated after the one that
fits, unless that date has yet to come.

**Test.** The tests of `moment.rs`, and `a_time_is_refused_where_the_dates_contradict_the_order_of_versions`.
