# 2050. A backup without a mount's files passes for complete

**Found by** independent tests of the backup client and of the known issues. `backup` exited 0, and `--replace` or
`expire` deleted the only version with a mount's files, if the mount's folder was gone or held a stray entry, if keys
had a time of day, if the secret was new, or if last night's catalog lay in a supernode that was down. The reverse too:
under dated keys one `--allow-empty` was not enough.

**Cause.** The check asked whether the folder was there and empty. It took the expected mounts only from a version that
could be built on, and took any failure to read them for "none". Small backups left no hint, so an older, large one
passed for last night's.

**Fix.** A mount is present only if its path is a mount point again and holds something, or is left out on purpose. The
version that is asked is the newest of the series, whoever can build on it. A backup that cannot read it is stored as
distrusted, and the next one looks past it to the last that was checked. Directories under dated keys always leave a
hint.

So that a new secret or an outage does not fail trees without mounts, a root says in one bit that it has none. A count
of mounts was considered, and would hide a failed mount on the night that another is added. A digest of their paths
would let the grid guess the paths of a sealed tree. `differs_only_in_time` was no use as the series, since it joins
`home/jan` and `home/may`.

Costs: mounts that come and go, such as containers', must now be excluded. A small directory under a dated key writes a
hint, and in return no longer lists its series at every supernode.

**Test.** In `volumes.rs`: `a_mount_is_missed_whatever_has_become_of_its_folder`, and the three after it.

**An independent test of the fix** found four gaps, which are closed. The top itself was never expected to be a mount. A
mount with nothing but folders counted as present. Keys such as `_03-17` shared no stem, and now have one for their
series. And when last night's key could not be looked up, an older one was offered in its place. It also found that
`DATE-01` and `DATE-02` passed for hours, so a time of day now needs its minutes.
