# 2312. A node that was upgraded alone converted its disks

**Who found it.** An independent test of the upgrade.

**How it showed.** One node restarted with the new release while the grid ran the old. It reported both protocols, but
the old release then refused its disk, so it was out until the whole grid was upgraded.

**Cause.** A disk's identity is rewritten at each mount, against rot, and that wrote the new format's number.

**Fix.** A disk of an older format is left as it is until a coordinator of this release governs its node.
The identity is raised before a newer map is saved, and no term is joined before that. So no new record ever lies
under the old number, which a race had allowed before.

**A wrong guess.** At first any newer map counted. A test of the fix had two early nodes pass each other the old grid's map.

**The registry.** A coordinator that was upgraded alone converted it in the same way. It now writes no first map while no node
answers. An early coordinator together with an early node still converts both.

**Test.** `a_node_that_is_upgraded_alone_leaves_its_disk_in_the_old_format`.
