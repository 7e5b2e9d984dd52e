# 2412. An oracle for every kind of rule

**Problem.** The oracle of [2117](2117-retention-in-random-runs-and-at-size.md) knew only counts, since a run lasts two minutes.

**Choice.** A second kind of run sets all clocks ahead every few seconds, by 20 minutes to 200 days, and confirms that. Policies and
`expire` draw from all seven rules, in a zone whose hours are not those of UTC. Versions are torn or lack one of two mounts, and
probations end. The oracle, `tools/sim/src/sites/keeping.rs`, has its own calendar. It knows no lost blocks or wrong dates.

**What was run.** The four seeds of each kind passed. `scripts/check/mutate` had not finished one mutation after half an hour on a
machine at a load average of over 200. So nobody has yet seen `any-missing-mount-displaces-another`, `months-are-years` or the three
new mutations of R24 caught, nor the four of 2117 with this oracle.
