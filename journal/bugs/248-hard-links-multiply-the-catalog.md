# Hard links multiplied the catalog

*2027-01-05*

**How it showed.** 4,000 links to a file with 5,000 holes made a catalog of 150 MiB. Any user could exhaust the memory
of root's backup so.

**Cause.** Each link had its own copy of the holes and the attributes.

**Fix.** Links share them in memory, and a further link's entry refers to the first by a bit of its mode.

**Test.** `odd_files::further_links_to_a_file_with_many_holes_take_little_room`.

**Cost.** An addition to the catalog's format. Old catalogs read as before.

**A file that keeps changing** had each link read as a file of its own at first, since a scan tells links by their times.
Now the readers agree on one name for each device, inode and time of birth (`directory/links.rs`).

**Test.** `odd_files::a_file_that_keeps_changing_is_read_once_for_all_its_links`.

**Cost.** Two system calls for each file with links that is opened (not measured).

**On NFS and FUSE,** where two files may have one inode, and without a time of birth, that was still so. Nothing there tells
the names of a file that keeps changing from different files. Now names are one file if they have the same times when
they are opened. Of the others with one inode that have changed since the scan, 16 are read, and the rest are losses.

**Test.** `odd_files::a_file_that_keeps_changing_under_fuse_is_not_read_for_each_of_its_links`.

**Cost.** There, such a file makes the backup incomplete.
