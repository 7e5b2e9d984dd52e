# 2402. The audit log gave only a range of what retention had deleted

**Found by** reading the code. A policy that deleted versions 1, 2 and 4 was logged as "3 versions, from 1 to 4".

**Cause.** Since [2103](2103-a-verdict-was-old-when-its-deletion-landed.md), a key's expired versions go in one request, which
had one event.

**Fix.** It has an event for each run of consecutive numbers. A new kind of event with a list lost, since 0.2.0's `log` could
not read it.

**Test.** `the_audit_log_names_exactly_the_versions_that_were_displaced`.
