# 2060. A job misreads CRLF, and reads its inputs twice

**Found by** an independent test that tried what has bitten other backup tools' users. With CRLF the dump went to
`shop.sql\r`, and last week's was stored. A passphrase from a pipe was called empty.

**Cause.** TOML keeps CRLF in a string. The job and its backup each read the configuration, the secret and the
passphrase.

**Fix.** Line ends are made plain before parsing. The job alone reads its inputs, and hands them on through the backup's
stdin. The environment was rejected, since the dump's program inherits it.

**Test.** `a_job_means_the_same_with_crlf_and_with_its_inputs_in_pipes`.
