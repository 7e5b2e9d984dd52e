# 4909. Open files outgrew their limit

Found by a test of limits on real processes. With two disks and 1,024 descriptors, plain backups failed sound disks, and unread files were repaired as rot.

Each disk kept 512 files open, whatever the limit. The caches of a process now share a quarter of it, and repair answers a shortage with `NotNow`.
`disks_make_do_with_the_limit_on_open_files` shows the first. A client's read that meets a shortage still counts as a failed read of that slot, and has the file verified.
