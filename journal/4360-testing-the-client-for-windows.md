# 4360. Testing the client for Windows, and the hashes of small files

A model that wrote none of the code read the plain walker and writer ([4310](4310-one-source-for-windows.md)) and the hashes
([4220](4220-a-hash-for-each-small-file.md)), and tried them for about ten minutes. It used `gridvault.exe` under wine 8, the Linux program
of 20386733, and a plain grid of 12 nodes. It found one bug, which is mended.

## A class in a pattern keeps its case

The manual says that the case of A to Z does not matter. But `in_either_case` copies a class as it is. So with
`--exclude src\* --exclude !src\*.[ch]` a backup keeps `util.c`, leaves out `MAIN.C`, and exits 0 with no warning. So does
`--exclude *.[!ch]`. With `!src\*.c` both are kept. Wine has no part in it, since the pattern is matched against the listed name.

Its script, which is in 52c6ef15, failed in both of its runs, and its control passed. The cure, 28506534,
adds the other case of each letter and range to the class. It has a unit test. Under wine the script passes with it, and fails without.

## What held

| Aim | Tried | Outcome |
|---|---|---|
| A restore writes outside, or over another file | Some 60 names from Linux, each as a file, a folder and a hard link: devices, streams, `..\`, trailing dots and spaces, twins by case or accent, short names, and bytes that are no UTF-8. Links that lead out, and streams named like paths. The target had twins, owners of the short names, and hard, symbolic and dangling links to the outside. Five restores: whole, with `--delete`, and of three paths. | Nothing outside changed, and no other file was replaced. The whole restore lacked 101 things, and had 101 errors. |
| A backup misses a change | Swapped files and folders of equal size and time, renames by case, twins, a write through a hard link outside, times before 1970, and 100 folders of depth. Eight nights, with unchanged files skipped and without. | Each restored as its source was. |
| A backup misses what moves | A file and a folder that move to and fro, a rename by case, saving by rename, and overwriting in place, each every 2 to 800 ms. 44 backups. | Each exited 1, or had the file once. None that exited 0 had a mixture. |
| A restore on Linux keeps a wrong file | Ten nights of 3,060 small files on ext4, some sparse, with edits that keep size and time, swaps, hard links that come and go, and open mappings. 30 restores over one tree. Before seven of them, of older versions, files were swapped, lengthened or had a bit flipped, also in holes. | All had the right contents, modes and times. Over a right tree, all data counted as there already, so the hashes were in use. |

## What this does not show

- Wine lists a Linux name that is no UTF-8 with U+FFFD, to its own `dir` too. A backup stores it so, and keeps one of two such names that
  look alike, without an error. No folder on Windows lists a name twice, so that was not counted as a bug.
- Wine 8 makes no links, junctions or alternate streams, so a restore's handling of real ones is still untried. Its short names are not those of NTFS.
- Not tried: sealed versions, forged catalogs, and a target that changes during a restore.
