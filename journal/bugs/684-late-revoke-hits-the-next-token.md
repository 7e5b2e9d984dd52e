# 684. A late copy of `token revoke` revoked the next token of that name

**How it showed.** Found by a tester, on real processes. The link to one gateway stalled with the request on it. The client
revoked the token through another, and a new token was made under that name. Then the link delivered, and that was revoked.

**Cause.** The request had only the name, which the gateway looked up when it carried the request out.

**Fix.** The client looks the serial number up first, and sends both.

**Test.** `faults::a_revocation_names_one_token_however_late_it_is_delivered`, in the client's tests.

**Cost.** One more call, which lists the tokens.

**A sibling.** A late copy of `budget` or `domain set` undid a later one in the same way: see [891](891-late-setting-undoes-a-later-one.md).
