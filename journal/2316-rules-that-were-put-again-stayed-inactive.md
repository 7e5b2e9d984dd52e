# 2316. Rules that were put again stayed inactive

**Who found it.** An independent test of the S3 endpoint.

**How it showed.** At a second site, a put of the lifecycle rules that `sync` had copied was acknowledged, and they
still did nothing.

**Cause.** Copied rules act only once the record is this grid's own, and a put that changes nothing wrote no record.

**Fix.** A put of rules writes a copied record again. Other requests that change nothing do not, since tools create
their bucket or enable its versioning at each start, and that must not set copied rules to work.

**Test.** `rules_that_are_put_again_at_the_second_site_become_its_own`.
