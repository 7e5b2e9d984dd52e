# 923. `verify` named broken backups without their domain, and uploads by a hidden key

**How it showed.** A tester, on real processes, followed "More than three losses" on a grid with two domains and an open S3 upload.
A tenant's broken backup read as the default domain's. A broken part was named by a key that `ls` hides and `rm` did not take as
printed, so the grid stayed `unavailable`.

**Cause.** The lines of `verify` had only a root's key and version.

**Fix.** They end with the domain, as those of `ls` and `expire` do, or with its number if the grid cannot name it within 30 s.
A root of an upload is named by the upload's id and object, and the guide says to abort that upload.

**Test.** `verify_names_the_domain_of_a_broken_backup_and_the_upload_of_a_broken_part` in `crates/gridvault/tests/grid/s3.rs`.

**Cost.** One listing of the domains.
