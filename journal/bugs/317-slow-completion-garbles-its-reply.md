# A slow completion garbled its reply

*2027-01-05*

**How it showed.** A `CompleteMultipartUpload` that took over 20 s had no version id. If it failed, it had the status
200 and a body that was not XML.

**Cause.** To keep the client waiting, the reply was begun before the outcome was known.

**Fix.** It no longer is. Answering 503 after some time would only make patient clients try again sooner.

**Test.** `s3::a_slow_completion_is_answered_as_a_quick_one_is`.

**Cost.** A client whose read timeout, often 60 s, ends first must try again, as the usual ones do. The completion goes
on meanwhile, and a retry finds its object. One that outlasts all retries is reported as failed, though it succeeds. At
fb84d6f, on one busy machine, completing 1,000 equal parts of 5 MiB took 4.7 s.
