# 4382. A scrub ended with a fragment missing

**Not mended, and not traced.** At 23301aa5, seeds 400175 and 400777 fail alike: after a scrub the status says that three more
nodes may fail, but a block of the first term's first container has eleven fragments. Replay one with `gridvault-sim --seed 400175 --log`.

- In 400175, several files of one node had rotted, and three were mended. The one in slot 9 of supernode 011 was not, and that
  supernode changed its term several times just before the check.
- In 400777, file systems were full and the registry had just been rebuilt. The check came 0.2 s after the scrub was ordered.

They are two among the seeds from 400000 that ran in 200 s, which were about 800. No seed failed of 1,000 others at 4de0bab8, or of 700 at
0f39d1ef. That does not show that the bug is new. Both seeds pass at 4de0bab8, but they run differently there.

Scrubs have lately begun to verify a file in pieces, and a sidelined disk's files are not scrubbed at all. Look there first.
