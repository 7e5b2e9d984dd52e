# 2308. A deletion uncovered an older object

**Who found it.** An independent test of S3 on two grids that sync both ways.

**How it showed.** An `append` token wrote an object twice. It was overwritten at the second site, and synced back.
`DeleteObject` then succeeded, and `GetObject` gave the bytes from before the overwrite.

**Cause.** A version that says that it was written alone spares the search for older ones, unless one of the key's first
two versions is a copy. Here the copy was the third.

**Fix.** A copy never spares the search, since it was alone only in its own grid. The first fix searched whenever the
key had two versions. That put a needless delete marker over a backup, and an older test caught it.

**Test.** `deleting_the_copy_of_an_object_that_was_written_alone_uncovers_no_older_one`.
