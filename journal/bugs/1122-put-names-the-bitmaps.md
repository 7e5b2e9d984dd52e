# 1122. `put` names the bitmaps

This ends [405](405-bitmap-made-anew-gives-a-wrong-disk.md) and [900](900-bitmap-guesses-which-keys-are-one-disk.md), and
removes their fixes.

**The problem.** NBD tells a bitmap's name, and not when it began. While people chose the names, a bitmap that was made anew
under an old one gave a wrong disk with exit code 0. Rivals, notes of reuse and a mark in the metadata each closed one case, at
the price of two listings of all versions for each backup, and two reproductions still failed. Under real libvirt the bitmap was
never used at all, since libvirt does not offer `qemu:allocation-depth`: each night read 100% of the disk.

**The cure.** `put` draws 128 random bits for each attempt, and one version at most records them. A hook makes the bitmap
and the export. `--bitmap` reads the whole disk, so old jobs stay right.

| Choice | Taken | The other way, and why not |
|---|---|---|
| How a hook is called | Once. It prints a URI, and cleans up when its input ends | Calls for "begin" and "end": a killed `put` never makes the second |
| Its arguments | The words after `--export-with` | After `--`: `--json` at the end of the line went to the hook. One string: needs a shell's quoting |
| Where the two hooks live | In the program | In the package: a copied binary would lack them |
| Which bitmaps a hook removes | All of this grid's, but the old one | One series for each key: dated keys would leave a bitmap each night |
| A bitmap without depths | Used if the hook describes the backing files | Always: a careless hook would bring [246](246-bitmap-of-a-backing-file-gives-a-wrong-disk.md) back |
| The seventh night | The cutter compares each unmarked leaf as it goes | Compare two trees afterwards: `--replace` has deleted one by then |

**Under libvirt 9.0 and QEMU 7.2,** with a disk of 64 MiB and 64 KiB changed, a night read 0.6 to 1.0 MB. So it did after `put`
was killed, after its hook was killed too, and after a clean restart. After a crash of QEMU
it read everything once. libvirt then refuses to delete the checkpoint, whose bitmap is gone, so the hook has it forget that.
No job, checkpoint or bitmap was left. A wrong guess: the first try at a crash during a backup hung for five minutes. That was
the script's own second backup, waiting silently for the first one's lock, so the hook now says that it waits.

**A backing file that changes** was missed at first. A test on real processes wrote to one, or swapped it by `rebase -u`, and got
a wrong disk with exit code 0: the overlay's bitmap marks neither, and the chain is as deep as before. The hooks now print a hash
of the backing files' paths, inodes, sizes and ctimes, and another hash means a full read. A backing device or network image has
no such times, and is read whole each night. In return, the `qemu` hook needs no depths, so an overlay's old data is not read again.

**An export that is being written** was stored torn. One that its server does not call read-only is now read twice, as a
device is. Holes are asked for again, and read only where they have been filled.

**Cost.** One full read after the upgrade, and one in seven from then on. A machine's disks no longer show one moment, unless
they are read whole. Twice the reading for a writable export.

**No cure** exists for somebody who clears `put`'s own bitmap: 405 has the proof. Up to six versions are then wrong before the
seventh says so.

**Tests.** `crates/gridvault/tests/grid/disks.rs`, `crates/client/tests/backups/disks.rs`, and
`tools/libvirt/recipe-uses-its-bitmap.sh`, which needs libvirt.
