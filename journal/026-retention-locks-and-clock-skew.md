# Retention locks and clock skew

*2027-01-04*

**The problem.** A lock must end, so something must read a clock. But clocks may be wrong, and a supernode's state must
stay a pure function of its manifests (R3). One wrong clock can end a lock early in two ways: it is slow when the lock
is set, so that "30 days from now" has already passed, or it is fast when somebody asks to delete. It can also make a
lock last for ever, by being fast when it is set.

**Weighed on paper.** Only the last was built.

| Option | Why not |
|---|---|
| The leader's clock, or the client's | One clock. An attacker who owns a client owns its clock. |
| Count epochs | An administrator's `gc` runs them as fast as it likes, and a stopped coordinator stops them. |
| The chain adds up the time that its leaders have seen pass, on their monotonic clocks | Immune to any setting of the date, but idle chains must write ticks, every outage lengthens every lock, and S3 names a date. |
| A grid time in the map, which only rises | One bad moment, or one coordinator, ends every lock for good. |
| The median of the peers' clocks, written into the record | Chosen. |

**The choice.** When a request sets a lock, or would retire a version that has ever had one, the leader asks its 12
peers for the time, and writes the median of the first nine answers into the record. The state judges by that number
alone, so a replay needs no clock. With at most four wrong clocks, the median lies between two right ones. Other
requests pay nothing.

- The time is taken before the record has its place, so it is stale. For a deletion that errs towards refusing. For a
  new lock it starts the term that much before the acknowledgement, which is at most the seconds that a write may wait.
- The leader decides whether to ask from a state that may be overtaken. A record with no witnessed time finds every lock
  standing, so that race refuses too.
- The state remembers no time. If all clocks are wrong for an hour, the locks that nobody attacked in that hour are
  whole.
- A refusal is remembered by the request's id like a success. Otherwise a late copy could delete, once the lock had
  ended, what its sender had been told was not deleted.

`crates/sim/tests/locks.rs` puts the leader, three more peers and the coordinators a year off, in each combination of
directions, and finds the lock standing 5 s before its end and gone 5 s after.

**Left open.** Nodes on one host, or behind one time server, share a clock. Placement spreads slots over hosts, but
nothing counts clocks by host.
