# A backup took another machine's file

*2027-01-05*

**How it showed.** Two clones were backed up as `containers/jan` and `containers/may`. The second read nothing, and held
the first one's secret.

**Cause.** Keys that differed in anything like a time counted as one series, and a backup did not say where it was made.

**Fix.** Only a whole date may differ, as for disks. The root records a hash of the machine's id and name, and only the
same machine believes its stamps.

**Test.** `odd_files::another_machine_with_the_same_key_reads_its_own_files`, and the end of
`directories::a_dated_key_builds_on_last_night_and_believes_no_other_hosts_catalog`.

**Cost.** All files are read if the keys differ in a weekday or a count of seconds, or if the host's name changes, as a
container's may.
