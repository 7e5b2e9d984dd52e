# 5301. The mount split hard links after a folder had moved

**How it showed.** A test of the Linux client on real processes. A folder with one name of a file was renamed between two backups. The mount then showed
two inodes, so `cp -a` made two files.

**Cause.** An inode's number is made from the place of its data, so that `cp` reads in the stream's order. The moved name had been read again, to
another place.

**Fix.** A file with hard links is numbered by its identity alone. The cost: `cp` meets such files in no useful order, so they are not read ahead.

**Test.** `hard_links_are_one_file_though_they_were_read_on_two_nights` in `grid/mounts.rs`.
