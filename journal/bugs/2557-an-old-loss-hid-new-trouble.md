# 2557. An old loss hid new trouble

**Left open by** [1562](../1562-the-page-and-12000-clients.md) and [1942](../1942-what-an-administrator-met.md). A broken version that is locked, or lost orphans, keep the status `unavailable` for weeks. `DataUnavailable` then fires all along, so an
operator silences it, and no alert marked a second loss. `Degraded` could not fire at all.

**Fix.** `MoreDataUnavailable` fires when the lost blocks or the unavailable supernodes exceed those of half an hour ago. `Degraded` also goes by single supernodes.

**The state itself is true.** `unavailable` says that some block cannot be read. A locked version that has lost blocks cannot be restored, and orphans are kept just because somebody
may want to recover them. The status names the cause, and the way out. To leave orphans out of the count is unsound, for the reason in 1942: a new backup can build on an
orphan's parent, and the orphan's count shows that only after the next round.

**Test.** "an old loss hides neither a new one, nor an outage, nor a repair that does not end", in `alerts.test.yml`.
