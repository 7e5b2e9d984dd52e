# A user's restore lost attributes behind an ACL

*2027-01-05*

**How it showed.** An ordinary user's read-only file with an ACL came back without its `user.*` attributes.

**Cause.** The ACL was set first, and took the permission to write away.

**Fix.** It is set last.

**Test.** `odd_files::an_ordinary_user_gets_attributes_back_and_opens_nothing_to_their_own_group`.

**Cost.** None.
