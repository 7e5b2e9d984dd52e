# 2305. A quota went by an old figure, or by none

**Who found it.** A check of clients' records under faults, and the outside check with the seed 90711.

**How it showed.** A domain that had been full, and was emptied, exited 77 once the coordinator was down. And a gateway
that was cut off from an active coordinator stored 100 MiB on a quota of 8 MiB.

**Cause.** A gateway kept its last figure, of any age, when no new one came. And it asked only the coordinators
themselves.

**Fix.** A figure is the last answer, or nothing. A gateway that gets no answer asks through the twelve peers that keep
the tokens. If nine of them hear no coordinator, it goes by the last verdict: a domain that was full is told to try
again, and any other passes. To send the client to another gateway instead would fail those that know only one.

**Tests.** `a_domain_that_has_been_emptied_is_not_refused_by_an_old_figure` and
`a_gateway_that_is_cut_off_from_the_coordinators_keeps_to_the_quota`. An older test demanded a final refusal without a
coordinator. It now demands that the write is put off, and refused for good once the coordinator is back.

**Cost.** Without a coordinator, a gateway makes twelve small calls twice a second for each domain with a quota that
writes.
