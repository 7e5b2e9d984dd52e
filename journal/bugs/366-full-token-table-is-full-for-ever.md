# A full table of tokens was full for ever

*2027-01-05*

**How it showed.** A thief made 43,687 tokens, each with a domain. No confined token could be made ever after.

**Cause.** No token and no domain was ever removed.

**Fix.** When a new token finds no room, the leader first logs `FreeTokens`, which drops the revoked ones. `Issue` is applied
as before, so old logs replay to the same state. A domain with backups outlives its tokens, so domains may take only half of
the table. If there is still no room, the gateway searches up to 32 domains that have no token for backups, and has the names
of the empty ones dropped.

**What remains.** The owner must revoke a thief's tokens one by one, and the map keeps a few bytes for each. If an
administrator stores the first backup of a domain that has no token just as its name is dropped, the backup is listed under
the domain's number.

**Tests.** `a_full_table_takes_new_tokens_in_the_room_of_revoked_ones`, and
`tokens::a_new_domain_takes_the_place_of_one_that_has_neither_a_token_nor_a_backup`.

**Cost.** Disk format 7, for the new record, and peer protocol 8. At most 65,536 domains.
