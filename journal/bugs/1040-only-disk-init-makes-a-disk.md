# 1040. Only `disk init` makes a disk

Ends [546](546-bare-mount-points-one-after-another.md), and [395](395-compaction-fills-btrfs-and-fails-all-disks.md) and
[547](547-tiny-file-systems-fail-for-a-moment.md) for disks that are made without `--force`.

**The problem.** An empty folder meant both "a new drive" and "a drive that is not mounted". Three guesses had been stacked on that
(`/etc/fstab`, a note of each mount point, and its depth), and a bind mount fooled all three. Two more faults were found beside it,
on real processes. A folder that was missing at the start was never tried again, so drives that were mounted 3 s late left the grid
`unavailable` until every node was restarted. And no status, alert or log line said which folder had failed.

**Options.**

| Option | Outcome |
|---|---|
| A fourth guess | A replaced drive and a bare mount point look the same to a node, so none can be right. |
| A node without a disk exits, and systemd starts it again | It does not help a node that has one drive of two. |
| A node without a disk joins, so that the status can name its folders | It knows neither its grid nor its promises, and would take the map of any coordinator. Its disks would be rebuilt at once, where a node that is down is waited for. |
| An operator's word for each disk, and a node that keeps looking | Chosen. |

**The design.** A node is given drives, which are only paths. Each has a task of its own, which tries it every 2 s until it holds
a disk, and then looks after that disk. That replaces a list of disks that were left out, and a loop in which one drive that hung
held up the others. The node holds no lock and no descriptor on a blank folder, so `umount` and `disk init` work while it waits. It tells
systemd that it has started before it has a disk, since a script may run `disk init` after `systemctl start`.

`disk init` exits 0 on a disk, so somebody will put it into a boot script, where it would meet bare mount points again. So it refuses
the root file system, and any place that `/etc/fstab` lists and that is not mounted. A folder with a rotten identity and other files
of ours is still a disk, and gets a new id at its mount.

**What failed.** The first version of the loop for one disk no longer mounted a disk again that was waiting to read its journal.
Four scenarios caught that. And since the simulator now draws a disk's id earlier, every seed became another run. That showed that a
scrub did not cut short the pause of up to 160 s between looks at damaged blocks, so that 94 readable blocks stayed "lost". Now it does.

A test on real processes showed that a node without a disk kept its ports open and silent, which cost each client 1.5 s; it now hangs up. A random run found a new
disk that could never prove its identity's sector bad, since its only other files were in its overlay and could not be read from the device.

**Cost.** One more command for each drive, and a wiped folder is no longer filled again by itself. A node with no disk at all counts as
down: only its own log, `/readyz` and metrics name its folders.

**No cure.** A bare mount point on a file system other than the root, and not in `/etc/fstab`, looks like any folder to `disk init`.
