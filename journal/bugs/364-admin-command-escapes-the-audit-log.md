# An admin command escaped the audit log

*2027-01-05*

**How it showed.** A thief revoked a token, hung up, and did the same with 24 harmless commands. The log had no entry.

**Cause.** The entry was copied from the map to a chain inside the caller's call, and the map kept only the last 16.

**Fix.** An entry leaves the map only once the coordinator itself has had it stored in the chain, which it does when more
than 16 have gathered. With 256 waiting, commands are told to try again, except a revocation or a `forget` that changes
something. A rebuild that merges two branches keeps the entries of both.

**Test.** `tokens::every_command_that_takes_effect_while_no_chain_can_be_written_is_in_the_audit_log`.

**Cost.** One more record and one more map for every 17 commands. After 256 commands in one outage, `drain`, `budget` and
`gc` wait until it is over.
