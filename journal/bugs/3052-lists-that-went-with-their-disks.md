# 3052. Lists that went with their disks kept the grid unavailable

**Who found it.** `tools/outside-check/two-sites/aftermath 71`. It was a known issue.

**How it showed.** Four nodes were given up, and every backup was healed. The status stayed `unavailable`.

**The cause.** Repair records what it fails to read, and a recorded list raises no alarm. Where the files are gone, repair
tries nothing, and the survey counts every block beyond the ninth longest file, lists too.

**The fix.** Once a container is short only of lists, its leader records them as lost. The container is then in the state
that rot would have left it in. The record deletes nothing, and a disk that returns takes it back.

Merely leaving lists out of the count would not do. The container would stay short, and so the supernode degraded, with no
owner ever caught up.

**The tests.** `nor_does_a_list_that_has_gone_with_four_peers`, which was the expected failure, and
`r20_a_list_that_has_gone_with_four_peers_raises_no_alarm_and_comes_back_with_one_of_them`.
