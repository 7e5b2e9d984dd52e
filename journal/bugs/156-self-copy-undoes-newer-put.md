# self-copy-undoes-newer-put

*2027-01-05*

**How it showed.** One client copied an object onto itself to change its metadata, while another put new data. Both got
200, and in over 90 of 100 rounds the key had the old data again, and the new was deleted.

**Cause.** The copy read its source, and later committed on top of whatever was the newest by then.

**Fix.** A copy onto its own key commits only on the version that was the newest when it read, and otherwise begins
again. That holds with a version's id too, since a put may take the id `null`, or delete the source.

**Test.** `test_a_copy_onto_itself_never_undoes_a_put` in `crates/gridvault/tests/s3`.

**Cost.** One more lookup for such a copy if it names a version. One that others overtake 16 times is refused with 409.
