# 2101. A `copy` token's own versions were not on probation

**Found by** an independent test of tokens, on real processes.

**How it showed.** Under `--keep-last 3`, three plain `put`s by the token of a `sync` had the second grid delete all its copies.

**Cause.** `by_append` was set for the role `append` and for copies. A `copy` token may also write versions that are no copies.

**Fix.** It is set for every role below `write`. Records of format 10 are replayed by the old rule, since a checkpoint does not
have the role, and a root must be the same from a log and from a checkpoint.

**Test.** `whatever_a_token_writes_that_may_not_delete_is_on_probation`.
