# 783. A mount gave up a journal that only seemed to have bad sectors

**How it showed.** A review of the code found it, as a sibling of [782](782-logs-unreadable-at-a-mount.md), and the simulator
confirmed it. The power failed just after a backup, and four nodes started while the reads of their journals failed. The
backup was left with 8 fragments for good. So was a direct write, if the reads of its container failed.
If the reads of the identities or the promises failed, every disk got a new id, and the grid knew none of them again.

**Cause.** A replay took a bad sector for the end of its segment, and deleted the segment. A direct write in a bad sector
seemed torn, and was cut off. That is a rollback, which is harmless only on three disks.

**Fix.** Such a disk is mounted as failed, so it changes nothing and ends no term. It does not testify either. Its node mounts
it again every few seconds. The part is given up only once, in each supernode that the disk is an owner in, 9 other owners
work or are forgotten. The same holds for the overflow and the promises. A disk that cannot read its identity is left
unmounted by the same rule, for all supernodes of its node, and a node that has no other disk waits.

**Tests.** `r11_a_journal_that_only_seems_…`, `r11_a_direct_write_that_only_seems_…` and `r11_disks_keep_their_names_…`, in
`tools/sim/tests/terms/bad_sectors.rs`, and the last step of the theme `read-errors`.

**Cost.** A mount reads the journal once more, mostly from the cache; not measured. A disk with a real bad sector there is
failed for some seconds, and for as long as three of its fellow owners are down or in the same state
([recovery.md](../../docs/recovery.md#a-file-that-cannot-be-read)).

**Attacked.** A tester, on real processes, lost backups in two ways.

- One node lost power, got a stand-in, and then three more did. The empty stand-in counted among the nine, and the first disk, no
  longer an owner, asked nobody. Now each supernode counts in which the disk is any holder. A slot counts only if all its holders
  work, and its owner has been surveyed under its present mount, so one that has just given up does not.
  Test: `r11_a_stand_in_is_no_reason_to_give_a_journal_up`. The disk so also waits for a coordinator, if its fellows have restarted.
  Going by the map's mark alone, it waited for ever in seeds 53 and 644, so the leader's survey counts too.
- A node that could read neither its identity nor its map renewed the id at once. It now asks by the coordinator's map, and waits
  while there is none. Test: `r11_disks_keep_their_names_though_they_can_read_no_map_either`.

A second tester lost backups in two more. Four disks went by a saved map from before they had slots, so a journal is now given up only
by the active coordinator's. And a dead node that was forgotten counted among the nine, which it no longer does. Tests:
`r11_a_saved_map_alone_is_no_reason_…` and `r11_a_forgotten_disk_is_no_reason_…`. Nobody has attacked these two fixes.

**Left.** The rule still let a disk delete fragments that were needed. Since [880](880-an-unread-journal-is-deleted.md) it only sets
them aside.
