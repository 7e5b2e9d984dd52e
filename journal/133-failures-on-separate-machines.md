# Failures under load, on separate machines

*2027-01-05*

The changes of [131](131-where-a-failovers-seconds-went.md) and [132](132-a-smaller-detector.md) were measured on two
grids of 20 virtual machines. The figures are in [1981](1981-performance-before-0.2.0.md#under-overload). A kill now adds
at most 1.8 s at 100 IOPS, where it added 3.8 s, though the store had changed too. Three of 22 runs still miss 3 s.

## A rationed disk passes its tests

A disk of 100 IOPS among fast ones still got its slots back, so the cure of
[106](106-overload-on-separate-machines.md) mended only the simulator. A simulated slow disk is slow at every operation.
A rationed volume is as quick as any until it is asked for more than its ration, and five test writes a second are less.

A test of 32 syncs in a row, which stops if a commit is waiting, kept the same disk away for the 77 s that were watched.
That was one run. The change is 182b6408.

## Terms that ended with no fault

Pausing 4 of 20 nodes for 3 s ended 83 and 85 terms, and pausing all 20 ended none. So the 85 of an earlier run may well
have been a host that paused. From outside, such a pause is a freeze, and must be acted on.

Two things in those logs are not needed, and were left. A node that wakes is called cut off for a moment, most likely by
pings that failed during its pause. And at 100 IOPS, 34 terms were fenced just after 31 had been handed back.

## What else is left

In a partial partition, each gateway that cannot reach a leader retries for 1.7 s before it sends its client on, however
long that leader has been silent. A client may meet several such gateways in a row.
