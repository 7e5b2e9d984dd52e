# 2113. A policy could go by each node's own zone, and `--keep-all` hid what went on

**Found by** independent tests of the operator's tools, as leads.

**How it showed.** `domain set --timezone localtime` was accepted. `domain set --keep-all`, "so that nothing expires", left the
policies of prefixes deleting, in silence.

**Cause.** Names were looked up in the machine's database of zones, where `localtime` links to its own zone. Leaders in two zones
would each have deleted the version that the other kept for a day. And a prefix's policy is its own, by design.

**Fix.** A new zone must be in the database that the program carries. Stored policies are not judged by that, or one tenant's odd
zone would stop the pass for all. `--keep-all` names each policy under it that goes on deleting.

**Test.** `keep_all_names_the_policies_that_go_on_and_no_policy_goes_by_a_machines_own_zone`.
