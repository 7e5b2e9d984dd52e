# 2462. Why a directory's overwritten bytes cannot be healed

**Who found it.** [407](407-directory-versions-cannot-be-healed.md) left it. This is a second look, with the spares of
[2458](2458-a-versions-own-data-did-not-bring-it-back.md) at hand. Nothing was built.

**How it shows.** A version of a directory has lost its catalog, or a leaf that small files share, one of which had been
overwritten. A backup of the very same directory does not heal it.

**Why a spare does not help.** A spare is believed only where the version itself vouches for the content. A delta has a
hash of just the bytes that a restore needs. A catalog has no hash of any file: only its size, its times and its place.
The one proof of a file is the address of its leaf, which also covers the overwritten bytes, and those are in no grid
and on no client. A lost catalog leaves not even the names.

| Option | Why not |
|---|---|
| Take a file with the same size and times from another version | That proves nothing: `--read-all` exists because times miss changes. A restore would give unchecked bytes as the old backup. |
| Put a hash of each file into the catalog | It helps no existing version, and none that has lost its catalog. It changes the format that 0.2.0 reads. |
| Store a shared leaf anew when one of its files changes | It helps no existing version, nor a lost catalog. With a tenth of small files changed, a night would read about half of all. |

The command says that the version is not healed, and a new backup of the directory is whole.
