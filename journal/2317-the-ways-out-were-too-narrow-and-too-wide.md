# 2317. The ways out were too narrow and too wide

**Who found it.** An independent test of the fixes in
[2304](2304-a-domains-rule-was-acknowledged-before-it-was-in-force.md) and
[2306](2306-a-full-quota-blocked-the-way-out.md).

| How it showed | Cause | Fix |
|---|---|---|
| After the endpoint's restart, `--require-secret` stopped S3's deletions again. | The client refuses plain streams by itself, once it has heard of the rule. The first test went past the client. | An empty stream without a root passes. So does a bucket's first record. |
| 8,000 delete markers for keys that never were passed a quota of 1 MiB. | Every marker passed the limit on roots. | Beyond the limit, a marker passes only if it hides a version that is no marker, and a record only if it replaces one. |

**Tests.** `test_a_domain_that_requires_a_secret_takes_deletions_and_settings` and
`beyond_the_limit_on_roots_only_a_marker_that_hides_something_passes`.
