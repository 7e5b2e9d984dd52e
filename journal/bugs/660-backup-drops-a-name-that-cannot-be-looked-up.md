# A backup dropped a name that could not be looked up

*2027-01-05*

**How it showed.** A FUSE file system listed a folder under a name that it could not look up, as SMB does where it converts
characters. `backup` left the folder out, and exited 0.

**Cause.** `ENOENT` was taken for a deletion since the listing, which the next scan would settle. But nothing had changed.

**Fix.** The directory is listed again. A name that is there eight times, and absent after each, is a loss.

**Test.** `odd_files::a_name_that_is_listed_but_cannot_be_looked_up_is_named_as_missing`.

**Cost.** One more listing of a directory from which a name goes while it is scanned (not measured).
