# 925. `verify` called backups broken whose drives had come back

**How it showed.** A tester, on real processes, gave five drives that had been given up to a new node, and ran `verify` as the guide says.
It named up to 6 of 10 backups as broken, which were whole seconds later. With the coordinator down it named all 10, each time.

**Cause.** A gateway calls a block lost unless a holder that the map names is silent. A returned drive is named only once a coordinator has
given it its slots again.

**Fix.** The `verify` of a whole grid calls a backup broken only while a coordinator is at work. Otherwise it could not tell, and exits with 75.
It also reads the broken ones again after 8 s, and goes on so for as long as that makes any whole.

The same kind of test then had it name 6 of 6 whole backups, when the coordinator died just before: it counts as at work until its last heartbeat
expires. So `verify` asks again after the pause, and begins anew if there is none.

**Test.** `a_backup_whose_drives_have_come_back_is_not_called_broken` in `crates/gridvault/tests/grid/verifying.rs`, for the
coordinator, both before and after it is missed. The pause has no test.

**Cost.** A `verify` that finds a loss takes 8 s longer, and reads the broken backups twice. Without a coordinator it waits 30 s for one, and
prints no list.

**Left.** The pause is a guess, and a drive that takes longer to mount or to be taken in is still missed. `verify KEY` and `get` say what
can be read at that moment. The cure would be a gateway that knows of drives which have yet to be taken in. The expected failure, for `verify KEY`, is
`tools/known-issues/operations/verify-of-a-key-condemns-what-returned-drives-hold.py`.
