# 2412. An oracle for every kind of rule

**Problem.** The oracle of [2117](2117-retention-in-random-runs-and-at-size.md) knew only counts, since a run lasts two minutes.

**Choice.** A second kind of run sets all clocks ahead every few seconds, by 20 minutes to 200 days, and confirms that. Policies and
`expire` draw from all seven rules, in a zone whose hours are not those of UTC. Versions are torn or lack one of two mounts, and
probations end. The oracle, `tools/sim/src/sites/keeping.rs`, has its own calendar. It knows no lost blocks or wrong dates.

**What was run.** 25 seeds of the new kind passed. `scripts/check/mutate` had not finished one mutation after half an hour at a load
average of over 200. So the same changes were put behind switches, in one build:

| Taken out | The random runs lose a version |
|---|---|
| A distrusted version is not good; missing mounts are told apart; probation; the gateway checks successors | Within their usual four seeds |
| Months are not years | At seed 5 |
| The leader checks the successors in its key | At seed 12 |

The mutations of the last two rows therefore name fixed tests. Scenarios caught the four mutations of tickets. But
`r24_two_versions_do_not_each_go_in_favour_of_the_other` passes without the leader's check of what is relied on. The test of a
deletion within one key does not.

**Not measured.** 12,000 keys of 30 versions could not be loaded in 14 minutes at that load. The figures of 2117 are from before
[2400](2400-a-removal-raced-a-deletion-in-another-key.md).
