# 2051. A forgotten secret stores plain text

**Found by** an independent test of the known issues. One run without `--secret` exited 0 and left plain text on the
disks. Under dated keys it did not even warn.

**Cause.** The check only warned, ran beside the backup, and looked at one key. It was a warning so that whoever may
append to a key could not stop its backups.

**Fix.** The backup is refused with 77 before it sends anything, unless it has `--unsealed`. A stopped backup is
seen, and a leak cannot be taken back. It costs each plain backup one lookup before it starts.

Under dated keys the last version is found by the hints, which small sealed versions now leave too, and a listing
confirms it only before a refusal. Listing for every put was rejected: with keys such as `logs/DATE/N` it is quadratic.
So a sealed version is missed if its hint is out of reach, or if its key's time has a form that stems do not know, such
as `_03-17`. `--require-secret` has no such gap.

**Test.** `a_plain_backup_does_not_follow_a_sealed_one_unless_that_is_meant`.

**An independent test of the fix** showed both gaps. A stem for the series closes the second. For the first, a backup
that is offered nothing while a supernode is down goes by the newest night that is in reach, and exits 75 if there is
none. That costs new dated series their plain backups during such an outage. Waiting for a whole listing would have
stopped every small dated backup. What is left: all sealed nights are out of reach and an older plain one is not, or
0.2.0 stored a small sealed night, which has no hint.
