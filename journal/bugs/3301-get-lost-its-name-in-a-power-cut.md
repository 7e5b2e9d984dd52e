# 3301. `get` lost its name in a power cut, and replaced a link

**Who found it.** An independent test of the clients, on real processes.

- **A power cut after `get KEY FILE` brought the old file back.** The file was synced before its rename, and nothing after it. Now the file and its
  folder are. That is two more syncs for each `get` into a file. Test: `what_get_has_written_outlasts_a_power_cut`.
- **A link whose file was lost was replaced by a regular file,** so the data landed on another file system. It is refused now, with the name of
  the file. Following it would get round the kernel's `protected_symlinks`. Test: `get_does_not_replace_a_link_whose_file_is_lost`.

**No bug.** The same test found that a folder which exists keeps extended attributes that its backup lacks. A restore merges into such a folder, and deletes
nothing there. The attributes may be the target's own, such as a label or a layout, and `tar` keeps them too. restoring.md now says so.
