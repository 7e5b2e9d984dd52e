# ended-upload-still-commits

*2027-01-05*

**How it showed.** A completion stalled. Its client aborted the upload, or completed it through another endpoint, and
put a newer object. The first completion then committed the old upload on top, and deleted the newer object.

**Cause.** A completion read the upload's record once, and committed with no condition on it. An abort deleted the record
with none either.

**Fix.** `s3/multipart/fate.rs`. Before a completion sends its root request, it writes that request's id into the upload's
record, by compare-and-swap. Whoever finds such a claim sends a request with the same id that cannot succeed. The grid
answers all requests of one id alike (R2), so that either returns the object or keeps the stalled request from ever
making one. Only then is the record claimed again, or deleted by compare-and-swap.

A condition on the object's newest version would have been simpler, but is true again once a later version has been
deleted. Nor could it tell whether an upload was completed and overwritten, or never completed.

**Test.** `a_completion_that_is_under_way_commits_nothing_once_its_upload_has_ended`, which stalls a completion before
and after its claim, and ends the upload with another token.

**Cost.** One more root request for each try of a completion, and a new kind of record, `gvc`. Uploads that an older
release began are read as before. An upload whose completion was refused is listed with the time of that try. Not
measured.
