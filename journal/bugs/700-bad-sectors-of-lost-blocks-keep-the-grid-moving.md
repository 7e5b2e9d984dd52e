# Bad sectors of lost blocks kept the grid moving

*2027-01-05*

**How it showed.** Seed 3000831 at aa543154 did not come to rest while blocks were lost. Three disks were found slow again and again,
and slots moved onto them and off again.

**Cause.** A scrub had met bad sectors on those disks, which made them slow, so they were replaced before they had written their
files anew. They stayed previous owners, since blocks were lost (R20), and a previous owner never rewrites a file. Each look at the lost
blocks then had them prove the same sectors bad, several times over. Between looks their probation ended.

**Fix.** That of [564](564-slow-bad-sector-stalls-a-drain.md): a previous owner answers from memory until the term ends. Other changes
have given the seed another course, so it passes and shows nothing.

**Test.** `looks_at_a_lost_block_…` in `tools/sim/tests/ailments.rs`, which fails without that memory.

**Cost.** None beyond that of 564. A disk with more than 16 MiB of such fragments still reads them again at each look.
