# A backup skipped a changed file in an image

*2027-01-05*

**How it showed.** The next release of a squashfs image kept a changed file's size, inode and times. The backup held the
old content.

**Cause.** Every file system but three was taken to keep a true ctime.

**Fix.** Only those on a list are. Nor is a ctime of whole seconds believed, which covers images of ext4, and overlays
on images.

**Test.** `odd_files::the_times_in_an_image_say_nothing_of_its_content`.

**Cost.** All files are read each night on other file systems, FUSE and SMB among them, and on ext4 with inodes of 128
bytes.
