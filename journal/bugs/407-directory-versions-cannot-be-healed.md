# Incremental versions of a directory could not be healed

*2027-01-05*

**How it showed.** After a loss, `backup --base-version` of the very same directory left an incremental version broken.

**Cause.** It read all files in the order of the scan. The version has the reused ones first, so its shared leaves differ.

**Fix.** The client asks which of the version's leaves are lost, and makes each again from the files that its catalog
puts there (`directory/mend.rs`). A leaf is written only if its hash is right. If that is not enough, the full read
follows, and the command exits 1 unless the version is then whole.

**Test.** `directories::an_incremental_version_is_healed_from_its_files_by_its_catalog`.

**Cost.** A query for each of the version's leaves (not measured).

**Still open,** where the directory does not hold what was lost. A shared leaf may carry the old bytes of a small file that
had changed by then, and it is known by the hash of all its bytes. The catalog's places depend on all earlier nights.
No client can make either again, and a version's tree never changes. A new backup is whole, and the command says that
the old one is not.

## Attacked

An ordinary backup of the very same directory, which is what the guide advises after a loss, exited 0 and left the
incremental version before it broken. It fell back to a full read, which packs other leaves. Now it first heals that
version by its catalog, and warns if it cannot. That also heals the leaves that older versions share with it.

**Test.** `directories::the_next_backup_of_the_same_directory_heals_an_incremental_version`.

**Cost.** A query for each of that version's leaves, only when the backup could not build on it (not measured).

**Why the rest stays.** A lost leaf is known only by its hash, so bytes that are no longer on the client would have to be
guessed. A lost catalog could be made again only from the inodes, times and order of reading of all earlier nights. Both
would take keeping a copy on the client, or never sharing leaves between small files, which helps no existing version.
