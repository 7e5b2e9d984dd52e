# 5424. The retention of dated keys cleared a job's flag

**How it showed.** Found by a test of the morning check on real processes. Twelve dumps under dated keys were cut to a
hundredth, and flagged. A `--together` policy then deleted the night before, and 11 of the flags went.

**Cause.** Whenever a key lost its last version, its supernode dropped its part of the job, and with it the size that
the newest is compared with.

**Fix.** A displacement ends no job, unless it is a mirror's. Since the parts of earlier keys now stay, an
administrator's deletion of a dated key leaves a dismissal of all up to that key.

**Test.** `a_job_keeps_its_flag_when_last_nights_key_expires_and_ends_with_its_last_key`.
