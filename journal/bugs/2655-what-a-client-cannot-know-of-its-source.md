# 2655. What a client cannot know of its source

**Who found it.** A review of the manual's caveats. Each of these stores wrong bytes with exit 0, so each was looked at for a cure.

**A read-only export that changes** had one. `qemu-nbd -r` of a device in use says only that the client may not write, and `put --nbd` read it once. It now reads every
export twice, which doubles its reading. A hook promises a still export, and is read once. The test is `an_export_is_read_twice_and_is_not_stored_if_it_changes`.

For the others, there is a second history in which the source gives the client the very same answers, and the version is right:

| Case | The history that looks the same | All that tells them apart |
|---|---|---|
| A dirty bitmap was cleared, or disabled and enabled again | The guest wrote nothing. QEMU keeps no record of either. | Reading the whole disk: `--read-all`, and every seventh backup |
| One write lasts through two snapshots that pass for the file system, or goes through `mmap` on a snapshot that is falsely called frozen | The file did not change. | Reading every file: `--read-all` |
| Another client of NFS or CephFS has not written back | It has not written yet. | Nothing: the server lacks the bytes. |
| A folder moves during a scan, on a server that hides that from its times | It was deleted, and made after the scan. | Nothing but a snapshot |
| Bytes change, and change back between two readings | They stood still. | Nothing but a snapshot |

To read everything each night would cure the first two by removing incremental backups. So they stay, and the manual states them.

**A disk that has shrunk and grown again is no bug of this kind.** Its bitmap loses the cut part, so the disk differs where nothing is marked. `put` stores a right version, and says
that the unchecked ones *may* be wrong. It cannot know when the mark was lost.
