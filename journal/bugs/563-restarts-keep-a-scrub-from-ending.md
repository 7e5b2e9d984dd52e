# Restarts kept a scrub from ending

*2027-01-05*

**How it showed.** One node restarted more often than a pass takes. No next pass began anywhere, so bit rot on the other disks
was never found ([380](380-time-outs-at-full-size.md)).

**Cause.** A disk forgets its checks when it restarts, each term began again with the oldest container, and the next pass
waited for every supernode.

**Fix.** The next pass begins after twice `--scrub-every` in any case. Leaders check first what was checked in the earliest
pass, so a pass that is overtaken leaves nothing out, and the other disks' memory says where a restarted one goes on. Among
equals each term begins at another place, in case all 12 keep restarting. A leader reports the latest pass since whose
beginning all files have been checked.

Writing the checks to disk was the alternative. It needs a new file, and a second number for each container in each inventory.

**Test.** `scrubs_go_on_though_…` in `tools/sim/tests/ailments.rs`.

**Cost.** A scrub that `verify` has asked for loses its priority when it is overtaken, after 60 days by default. While a node
keeps restarting, no pass is reported complete, since nobody can vouch for all of its files. So `verify` waits until the node
stays up for the length of one.

## Attacked

Files of which no disk remembered a check went last. So if all 12 nodes had restarted, and a pass took more than twice
`--scrub-every`, the same files were checked in every pass and the rest never, and `verify` never ended. Those files now go first:
`scrubs_that_overtake_each_other_…` in `crates/protocol/src/maintenance/tests.rs`.

By reading, the pass that a leader reports is no less strict than before: a file that is unchecked, or was checked earlier, keeps it down.
