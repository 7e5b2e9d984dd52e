# A directory downloaded as a file that could not be restored

*2027-01-05*

**How it showed.** `aws s3 mv` of a directory backup exited 0, and `restore` refused the file once it was put back.

**Cause.** `GetObject` served the stream without the metadata that `restore` needs.

**Fix.** It refuses a directory with `InvalidObjectState`, as a copy does. Disks and other streams are served as before.

**Test.** `s3::what_another_program_said_of_a_backup_is_never_replaced_or_lost`.

**Cost.** Mirroring a bucket through S3 reports an error for each directory backup in it.
