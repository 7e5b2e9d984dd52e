# A thief made administrators faster than they were revoked

*2027-01-05*

**How it showed.** A thief made each new administrator with the one before. In 20 s the authority revoked 100 of them, and
the thief had 276.

**Cause.** Tokens are revoked one at a time, and any administrator could make another meanwhile.

**Fix.** For ten minutes after the authority has revoked a token, only the authority can make an administrator. So the
thief's can only become fewer. The leader reads that from the audit log, in the map and in its chain, so no format changes.
Revoking all that a token has made was rejected: the first administrator is meant to be revoked by one that it has made.

**Test.** `tokens::a_thief_makes_no_more_administrators_while_the_authority_takes_the_grid_back`.

**Cost.** Honest administrators wait those ten minutes too. The rule needs the clocks of that leader and of the revoking
gateway to agree to within that time, until [620](620-wrong-clock-hides-admin-commands.md).
