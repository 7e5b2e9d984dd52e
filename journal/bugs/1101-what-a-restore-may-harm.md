# 1101. A restore removed what it was not asked to, synced nothing, and trusted any writer

**Above the path.** Restoring `alice/docs/a` replaced the symbolic link `alice`, or a file of that name, with a folder:
any failure to enter a parent was taken for its absence. Following the link was the other option, but a restore by root
must never be led out of its directory. It is refused before anything is written.

**Syncs.** A power cut after a restore could leave neither the old file nor the new. An `fsync` of every file would cost
a flush each, also in an empty directory, where nothing is at stake until the exit code. So only a file that replaces
another is synced by itself, and each file system once at the end. On FUSE `syncfs` does not reach the server, so off
local file systems every file is synced. A hard link can replace a file too, so there is one more `syncfs` before links.
The test copies the image of a mounted ext4 straight after the restore.

**Privileges.** An `append` token can store any catalog, and root's restore made its set-id programs, capabilities and
devices, even in a scratch folder.

| Option | Verdict |
|---|---|
| Never without a flag | Breaks the commonest restore, a machine's own, for little: who has that token is root there already. |
| Drop them, and exit 1 | The administrator learns after hours that `sudo` is broken, and starts again. |
| Refuse at once, unless the restoring token wrote the version | Chosen. `--set-id keep` and `drop` are the ways out. |

No design tells a thief's version from the owner's if both used one token, or a harmful `/etc/sudoers` from a good one.

**Listings.** `files --json` escaped names before JSON did, so a listed path was not found. JSON now has the name itself.
One that is not UTF-8 cannot be in JSON, and stays escaped. `restore` needs no parser for that: if no name is equal, it
takes the one whose escaped form is. Dates before 1970 went through an unsigned number.

**Cost.** A flush for each replaced file, on eight threads (not measured). Restoring a system with another token than
its own takes one more flag.

**Tests.** `restoring.rs`.
