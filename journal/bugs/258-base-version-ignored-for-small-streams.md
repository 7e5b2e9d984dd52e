# `--base-version` was ignored for small streams

*2027-01-05*

**How it showed.** A file of just over 4 MiB lost blocks, and was sent again from a pipe with `--base-version 1`. That
exited 0 and healed nothing.

**Cause.** A small stream has no base, so it did not find the homes of the version's blocks. Whether a stream is small
depends on its source and on the window.

**Fix.** That of [235](235-healing-an-old-version-expires-the-newest.md): a stream that heals is never small, and fails
unless the version is then whole.

**Test.** `bases::r10_a_version_is_healed_by_a_stream_that_would_count_as_small`.

**Cost.** A few more round trips when a small version is healed.
