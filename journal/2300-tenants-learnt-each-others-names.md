# 2300. Tenants learnt each other's names

**Who found it.** An independent test of tokens and tenants, and a review of the monitoring port.

**How it showed.** An `append` token of the domain `default`, with no prefix, read every tenant's name, size and quota
on the page and in the metrics. A token for `web1/` read `payroll/merger` in `domain list`, since that key had a policy.

**Cause.** The monitoring port asked only whether a token may watch. `domain list` returned a domain's whole settings.
Looking for the same mistake found a third: the status names a domain that crowds the grid.

**Fix.** `Grant::watched` says which domains a viewer sees, and the port filters its shared answers by it.
`Status::shown_to` and `DomainSettings::shown_to` do the same for the other two. To refuse a client's token the port
altogether was simpler, but the manual lets it watch.

**Tests.** `a_clients_token_learns_of_no_other_domain` (the monitoring port) and
`a_token_sees_only_the_policies_for_its_own_keys` (the simulator).

**Cost.** The status is cached as a value and encoded for each viewer.
