# 4012. A deletion ended the doubt about the newest version

**How it showed.** One grid dated Monday's backup an hour ahead, and then stored Tuesday's. A second had Wednesday's. After a sync, `get` rightly
refused to choose ([3460](../3460-in-doubt-the-second-site-keeps.md)). Then `expire --keep-last 1` kept Tuesday's and Wednesday's, and deleted
Monday's. From then on `get` gave Tuesday's with exit 0, at both sites. A policy, a mirror or `rm` would do the same.

**The cause.** The doubt is worked out from the live versions, and only the misdated one showed it.

| Option | Verdict |
|---|---|
| Refuse whenever another grid's version has a later date | One version that is dated a year ahead would stop `get` for a year. |
| Store the doubt in the root when a copy is placed | One more field in the format and the API, and stored copies would still need today's rule. |
| Only retention keeps the misdated version | A mirror would still follow its source, which has no rival and so no reason to keep it. |
| **The leader refuses any deletion that ends the doubt and leaves both rivals, and retention asks for none** | Built, with one function for both. |

The way out is the key's next backup, or to remove one of the two. Until then a mirror exits 1 for that key.
