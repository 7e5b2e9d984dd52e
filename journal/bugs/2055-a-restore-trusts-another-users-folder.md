# 2055. A restore trusts another user's folder

**Found by** an independent test of the backup client. `restore KEY /tmp alice/notes` put a private file into a
`/tmp/alice` that somebody else had made.

**Cause.** The check of existing folders never looked at their owners.

**Fix.** A folder whose original was not open to all must belong to root, to the restoring user or to the original's
owner. For the folders that are themselves restored, root sets the owner before it writes there, and an ordinary user is
refused.

**Test.** `a_private_file_is_not_restored_into_another_users_folder`.
