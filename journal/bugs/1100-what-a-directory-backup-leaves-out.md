# 1100. A directory's backup left things out, or in, without a word

**How it showed.** Five scripts on 128ae735, after what has bitten the users of other tools. Of seven ordinary ways to
write an exclusion, six matched nothing or failed. `-x` stored a subvolume of btrfs empty, in silence. A share that
refused attributes lost the content of five files of five. An excluded mount that hung stopped the backup for good.

## Exclusions

| Option | Verdict |
|---|---|
| Stay exactly git, and warn of a pattern that matched nothing | The secret is stored before the warning is read. Kept only as the last net, for typing errors. |
| Guess what each pattern means | [245](245-exclude-leaves-out-the-wrong-files.md) did that for a list's absolute paths, and dropped files that git keeps. |
| One meaning: take it. Two, or another program's syntax: refuse, and say what to write | Chosen. |

The top is recognised in a pattern by its device and inode, not by its spelling, which ends the cases of links and `..`
at once. Those look-ups stay out of the tree, or they would bring the hang back. A list is decoded by one call of
`encoding_rs`. Git takes a pattern in Latin-1 as bytes, but the names are nearly always UTF-8, so such a line is refused;
such a comment is not. A lone carriage return ends a line only in a list without line feeds, since the usual list for
macOS has one inside a pattern.

## Boundaries

`-x` went by the device number, of which each subvolume has its own. It now also enters what is in the top's own mount.
Entering snapshots as well would read `/.snapshots` once for each night that it holds, so those stay out, and are named.
The empty stub that a snapshot has for a nested subvolume is a warning and no error: people nest subvolumes to that end.

A mount point that is left out is looked at only with `AT_STATX_DONT_SYNC`, which NFS and FUSE answer from the cache.

## Attributes

The content and the readable attributes are stored, and the version is incomplete, as it already was for a directory. A
warning alone would be wrong, since a lost ACL can open a file to its group. A share that never gives attributes would
then never have a complete version, hence `--allow-missing-attributes`.

**Cost.** Lists with absolute paths, which matched nothing, now stop the backup until they are mended. With patterns,
each name is matched twice. `-x` on btrfs stores more. None of that was measured.

**Tests.** `left_out.rs`, and `exclusions/tests.rs`, which saves one list in 1,200 ways.
