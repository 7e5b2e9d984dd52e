# decoy-content-type-admits-forms

*2027-01-05*

**How it showed.** A form with two content types passed the ban on forms, and `s3s` gathered 9 MiB of it on each
connection, with no token.

**Cause.** The endpoint read the first `Content-Type`. `s3s` skips a value that is not UTF-8, and read the second.

**Fix.** Every header that decides anything is refused before `s3s` is called if it is repeated or is not UTF-8. And a
body yields no byte until its request has been accepted, whatever `s3s` makes of the head.

**Test.** `test_no_header_has_two_readings` in `crates/gridvault/tests/s3/limits.py`.

**Cost.** None.
