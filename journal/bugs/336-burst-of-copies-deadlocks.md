# burst-of-copies-deadlocks

*2027-01-05*

**How it showed.** 1,000 copies at once stopped their token for 30 s, and a quarter then got `SlowDown`.

**Cause.** Each held 1 MiB while it waited for more. So did copies of parts, and completions.

**Fix.** A request reserves once. A copy reserves when it knows its size, as a download does. A completion reserves for
its document and its transfer together.

**Test.** `test_no_request_waits_for_memory_while_it_holds_some` in `crates/gridvault/tests/s3/limits.py`.

**Cost.** A completion holds its transfer's memory a little earlier, and also when it is only a retry.
