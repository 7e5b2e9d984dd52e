# A backup confused hard links

*2027-01-05*

**How it showed.** Under bindfs two files had one device and inode. Both had hard links, and one was stored with the
other's content.

**Cause.** Names were grouped by device and inode alone.

**Fix.** They are grouped by ctime, mtime and size too. The ctime goes into the link's first number, so a restore tells
them apart as well.

**Test.** `odd_files::different_files_with_one_inode_number_are_not_taken_for_hard_links`.

**Cost.** Links to a file that changes between the scan's looks at them are restored as separate files.
