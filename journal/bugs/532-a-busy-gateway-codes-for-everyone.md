# a-busy-gateway-codes-for-everyone

*2027-01-05*. A cause of [158](158-overload-tests-fail-with-other-seeds.md).

**How it showed.** Short of CPU, the last seconds of a load had writes that took 4 to 6 s at one gateway, while other nodes
were idle. A leader with writes waiting used half of its core.

**Cause.** A gateway relieves a leader if few writes wait at its own node. That says nothing of its cores: clients choose
gateways by chance, so one may have twice its share of them. It then took on the coding of all their bundles, and each of
those held a part of its leader's window while it queued.

**Fix.** A gateway codes one bundle at a time. One that arrives meanwhile goes to its leader as it is. So relief is given
only as fast as the gateway really has time for it.

**Test.** `a_gateway_that_is_coding_one_bundle_leaves_the_next_to_its_leader` in `sim/tests/admission.rs`.

**Cost.** A gateway gives at most one core to relief. Not measured on real machines.
