# 4310. One source for Linux and Windows

Much of a provider's fleet runs Windows, and could reach a grid only through S3. `client`, `seal` and `api` compiled for it unchanged.
30 of the 47 files of `directory` did not, nor 30 of the 80 of `gridvault`.

## How the code is parted

| Option | Verdict |
|---|---|
| New crates for the catalog and for the client's commands | Not built. Some 40 files would have moved while four other changes to them were under way, and `pub(crate)` would have become `pub` throughout. |
| Port the Linux scan | Not built. It rests on descriptors, inotify, leases and mount ids. |
| A second program with its own backup | Not built. Trust, reuse, mounts and completeness would be written twice, and each has had bugs that lost data. |
| **`cfg` in place, with a few seams** | Built: 757652d5 and 7535aecb. |

`directory/backup.rs` takes a `Top`, a `scan` and a way to open a file from `linux.rs` or from `plain.rs`. The readers' batches take a
`Round`. `Source::finish` alone decides what is incomplete. The catalog's format has not changed: what Windows adds is in attributes.
The price is that only the nightly check builds for Windows, so a change can break that build unnoticed for a day.

## Names

A catalog's name may have any bytes, and a `Path` on Windows cannot. Worse, `push("a:b")` replaces the whole path, and `..\x` is two
steps. A type of our own for paths would have touched every file. Instead a byte that has no character, a `\` or a `:` becomes NUL and
one more unit. That is one to one, since no catalog's name has a NUL, and no call to the system takes it. So a check that is forgotten
fails, where it would have escaped. It does not keep the order, so the browser's searches go through `names::order`.

Patterns on Windows ignore case. A flag for that would have changed the record of omissions, and a `restore --delete` on Linux that
overlooked it would delete what was excluded. So the translation has `[aA]` for each letter, and means the same anywhere.

## The walker

It watches nothing. After a scan it lists each directory again, and compares its names, number and time of change. The names alone
miss a file that moves there and back, and the times alone miss all on FAT. So a busy volume needs a shadow copy, as it does for its
locked files. The change journal of NTFS could follow moves, but needs an administrator, and wine could not test it.

A file's stamp has its last record in that journal mixed in, if there is one. If that untried call is wrong, the cost is more reading.

## The writer

Folding case ourselves would miss short names, accents, and each volume's own table. One rule needs none of them: a thing replaces
only what its directory lists under exactly its name, and is otherwise renamed into place without replacing.

Opening each name relative to its directory takes `NtCreateFile` throughout, which nothing here could try on Windows. So it goes by
paths, and holds each directory on the way so that it cannot be renamed. That alone was not enough, as a second reading showed: an empty
directory can be turned into a junction while it is held, and a delete by path would then land elsewhere. Now each thing is opened, seen
to lie in the held directory, and renamed or deleted by that handle. This race is reasoned, and was not reproduced.

It fetches every file. The comparison with what is there is bound to Linux's descriptors and page cache, and was not ported.

## Jobs

Neither `cmd.exe` nor Windows PowerShell stops at a program's failure. A batch file with a test after each line loses the failures of
`rd` and of redirections, and ends in silence at a call of another batch file. So each line is a command of its own, and a line that
would hide a failure or count on a `cd` is refused.

## Under wine 8

From one run of `scripts/check/windows`, on 16 nodes. The tree has 204 files and the stream 48 MiB. inotify confirms which files were read.

| Night | Change | Files read: plain, sealed | Bytes sent of the stream: plain, sealed |
|---|---|--:|--:|
| 1 | | 203, 203 | 50,563,394; 51,469,990 |
| 2 | None | 0, 0 | 7,064; 7,065 |
| 3 | Ten files keep their size and time; one is deleted, and one added; 1,000 bytes are inserted | 11, 10 | 76,860; 88,169 |

32 MiB from one system, put again from the other under an unrelated key, had 0 new bytes in 20 of 21 tries. The other, right
after a killed node was started again, had 2.9 MB. In a control, Linux against Linux had 5.5 MB at that moment, and 0 in its 15 other tries.
So that is no matter of Windows, and its cause was not traced. The check now kills its node last. No speed was measured: wine's says little.

## What went wrong

- An earlier trial had to build the standard library from source. `rustup target add` worked.
- `GetFinalPathNameByHandle` fails in wine 8 beyond 260 characters. The check of a thing's directory now asks for its path on its volume.
- The cache's files were to inherit their folder's access list. Wine inherits nothing, so the check found them readable by all. Each now
  gets its own.
- The check took a secret's mode of 0750 for a leak. That is how wine shows the administrators' rights.
- Wine's `CreateSymbolicLink` is said to succeed and do nothing, so a link is looked at after it is made.
- A job took its backup's exit code `as u8`. On Windows that would have made 0x100 a success.
