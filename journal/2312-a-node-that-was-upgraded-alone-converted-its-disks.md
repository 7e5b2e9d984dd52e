# 2312. A node that was upgraded alone converted its disks

**Who found it.** An independent test of the upgrade.

**How it showed.** One node restarted with the new release while the grid ran the old. It reported both protocols, but
the old release then refused its disk, so it was out until the whole grid was upgraded.

**Cause.** A disk's identity is rewritten at each mount, against rot, and that wrote the new format's number.

**Fix.** A disk of an older format is left as it is until a newer map arrives, which only a process of this release can
send. The identity is raised before that map is saved, and no term is joined before that. So no new record ever lies
under the old number, which a race had allowed before.

**What is left.** A coordinator that is upgraded alone, and gets the lease, still converts the registry.

**Test.** `a_node_that_is_upgraded_alone_leaves_its_disk_in_the_old_format`.
