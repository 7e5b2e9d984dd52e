# 2304. A domain's rule was acknowledged before it was in force

**Who found it.** A check of clients' records under faults, and an independent test of the S3 endpoint.

**How it showed.** After `domain set --require-secret` had exited 0, a gateway that was cut off from the coordinator
stored a plain backup. And once the rule held, S3 could neither take a lifecycle rule back nor write a delete marker,
while that rule went on deleting.

**Cause.** A setting was acknowledged when four nodes had it, and only gateways checked this one. They took every root
without a seal for a backup.

**Fix.** The gateway of `domain set` waits until every node in reach has the map, as for a revocation. The root's leader
checks the rule too, which covers a gateway that is out of reach. Both refuse by a request that cannot succeed, so that
a retry of a root from before the rule keeps its answer (R2). An empty delete marker passes, and so does a bucket's record. To wait in the coordinator would not do, since the node that matters is one that it cannot
reach.

**What is left.** A gateway that neither the coordinator nor the command's gateway reaches may still pass on plain
leaves. They get no root.

**Tests.** `a_setting_waits_for_every_node_in_reach_and_leaders_enforce_it` and
`no_rule_keeps_s3_from_hiding_a_key_or_changing_a_bucket`.

**Cost.** `domain set` calls every node, and takes 3 s more while one is silent.
