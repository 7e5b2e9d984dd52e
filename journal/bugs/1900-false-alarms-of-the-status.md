# 1900. False alarms of the status

**How it showed.** The outside check, with seed 1650, saw `unavailable` once while another program filled 12 file systems. No block counted as lost,
and no node was down.

**Cause.** The nodes' logs had it. Six disks had met ENOSPC in the half second before, between measuring their free space and writing. Such a disk
stops, serves reads, and is mounted again two seconds later. The status counted it as down. Our first guess, a survey that did not know yet, was wrong
for this run. But going through every path to `unavailable` found that too:

| The status counted a fragment as missing | It now counts as |
|---|---|
| On a disk that had failed for a passing shortage | Unknown, unless the disk has just failed to answer a read too |
| On a disk that had failed at the last survey, and worked again. It was neither in a spread nor among the unheard. | Unknown |

One function, `HealthView::may_be_read`, answers that for the status, the coordinator's bulletin and `supernode abandon`, which six such disks
would have permitted. Unknown fragments count in no margin, and not for `node forget`.

A disk could avoid the failure by going to its overflow on ENOSPC. We did not try that: after a failed sync only a recovery knows what is on the device.

**Left as it is.** A disk whose write has failed for another reason counts as down, though it may serve reads. Nothing will mount it again, so four of them
need an operator. Four disks that keep meeting ENOSPC, as on a thin volume, give `degraded`, not writable, with a margin of 0.

## Planned moves

A long fault test waited in vain for `healthy`: every supernode had 12 fragments, and 290 planned moves took their time. A move counted as a repair, so growth
that took an hour also raised the alert. A slot whose previous owner was whole when it left, and still works under the same mount, is now healthy. The margin
already went by that proof. Stand-ins are still `degraded`, and so is the moment after a split or a change of leader. `settled` is unchanged.

The first try still flickered, because a term's first survey can begin when only nine peers have joined.

**Tests.** Five in `tools/sim/tests/status.rs`. **Cost.** A flag in each disk's report, and a list in each survey that is nearly always empty.
