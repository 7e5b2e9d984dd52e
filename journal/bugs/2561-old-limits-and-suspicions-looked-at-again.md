# 2561. Old limits and suspicions, looked at again

## Without a cure

**Seven old copies of disks, with no record to tell them by** ([1020](1020-a-grid-never-goes-back-in-time.md)). If the registry is rolled back too, every machine in reach is in a state that it once really had. After a power cut in
that state the grid must go on, so it does now. The same holds with no coordinator in reach, since a restore must not need one. For the record's last second, each root would have to wait for
the registry, and backups are promised to go on without it. All of these are beyond the three failures of P1. `cuts.rs` shows that the newer files are kept when they return.

**Six disks of a supernode gone for good** ([1300](../1300-abandoning-a-supernode.md)). Six fragments do not give back a block that needs eight or nine. A drive that loses what it has synced is such a loss. The grid refuses,
and `majorities.rs` asserts that.

**A bare mount point that is not on the root file system, and not in `/etc/fstab`** ([1040](1040-only-disk-init-makes-a-disk.md)). It is an empty folder on a mounted drive, which is just what `disk init` asks for. To demand
that the folder or its parent be a mount point would refuse sound places that lie deeper, and still take a bare `/srv/disk1` if `/srv` is a mount.

## Cured before

**A second grid with as many nodes as the first raised no alert** ([1160](../1160-attack-directories-disks-and-s3.md)). A tie has counted since then.
`a_monitoring_port_shows_its_grid_to_no_token_of_another_but_still_raises_the_alarm` has twelve against twelve, and waits for the alert's metric.

## Not reproduced

**`unavailable` 50 s after a forgotten drive had returned.** In 96 simulated runs, four peers were given up for 5 or 500 s. One or all then returned, in their own nodes or in others, to a grid
of 12 or 16. The status took at most 4 s to change. No record of the first sighting was kept.

**A read that fits no order** ([067](../067-fault-injection-with-s3-and-locks.md)). A record has a request only once that has ended, so a cut record lacks the put that its last reads may have seen. Cuts of a sound record gave the same
offence. The record is gone, so no more can be shown.

**Slow healing, and puts that gave up, at a load average of 300** ([1641](../1641-attacking-stripes-parity-and-resuming.md)). [1920](../1920-attacking-what-was-only-read.md) traced the 203 s, and [1157](1157-the-checks-before-a-release-used-up-the-disks.md) the slow grid. At load averages of 220 to 280, a run of four minutes with
`kill` and `unheeded` now healed within 7 s each time, and no write waited over 5.9 s. A starved machine does give such delays ([2560](2560-a-saturated-grid-and-a-starved-machine.md)).
