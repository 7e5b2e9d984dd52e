# 4905. A refused deletion lifted the hold

Found by a test of the gRPC API on real processes. A request that lifts a hold and deletes was refused by the check for rivals, after the
amendment's effects had been added, and those were logged.

A draft is now consumed by its attempt, and a refusal carries only the reason and the thwarted deletion. The property test
`r2_no_refused_request_changes_the_state` failed with its first seed.
