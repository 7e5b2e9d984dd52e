# 2261. Each new coordinator began the waits again

**Found by** independent tests of the control plane and of clocks. With etcd stalling every 20 s, a repair that was due after 40 s had not begun after 170.
And after one moment of a fast clock, coordinators that restarted within each interval never scrubbed.

**Cause.** Since when an owner had been absent, and since when an epoch had been postponed, were in one process's memory. A scrub or an epoch that was dated in
the future could end only by one process's uptime.

**Fix.** The map has the first two, by the nodes' guarded time, so that no coordinator's wall clock cuts them short. An absence is dated for each disk, and no
longer for each slot. A date in the future is set back to the present.

The other waits in memory were looked at. A new coordinator retries an aborted round at once, and measures slowness afresh. Without the list of supernodes
that have finished a pass, it waits for at most two intervals.

**Tests.** The three of `governing.rs` on waits and clocks. **Cost.** One more map for each epoch that is postponed.
