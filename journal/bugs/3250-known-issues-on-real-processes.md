# 3250. Most known issues had no reproduction

**Problem.** Many lines of the README's known issues rested on a simulated run, on a script that was not kept, or on reading the code. So nobody could see
whether a change had cured one.

**What was done.** Each that could be set up has a script in `tools/known-issues`. At 197d9835 each that is kept exited 1, and 0 with `CONTROL=1`. None had been fixed unnoticed.

| Bug | What it took to show it |
|---|---|
| A forgotten failed read ([1240](1240-a-failed-read-is-kept-by-the-owners.md)) | Disks without free inodes were not enough: the next backup sent the container again. It takes failing writes too. The budget is small, since a node that restarts checks its files. |
| Plain leaves ([2304](../2304-a-domains-rule-was-acknowledged-before-it-was-in-force.md)) | A gateway that has lost the coordinator asks two other nodes for the map every 250 ms. So it is a race, which the script tries up to 20 times. |
| Forgotten jobs ([2461](2461-an-abandonment-kept-only-some-jobs.md)) | Killing the coordinator once `abandon` had returned lost none of 800 jobs. It has to die while the command runs. With keys of 950 bytes the map keeps 250 jobs, and not 2,000. |
| A key in doubt ([1042](1042-last-known.md)) | The removal of an older version leaves no doubt. A new version does. |
| S3 through a dotted name ([2408](2408-s3-reads-by-name-needed-every-supernode.md)) | It was listed twice, once as going by the code. Reads and writes both fail, each after 50 s. |
| A removed domain ([2453](2453-a-copy-landed-in-a-removed-domain.md)) | A firewall holds up the gateway's large packets, and keeps the client from other gateways. `domain list` does not show the version that lands; only the status counts its bytes. |
| A neighbour ([2653](2653-a-neighbour-hid-a-missing-mount.md)) | The first script used a secret. Since [3151](3151-guards-knew-only-some-dates.md) its control is refused too, as sealed kin are meant to be. It now uses a mount. |
| A large series ([2400](2400-a-removal-raced-a-deletion-in-another-key.md)) | With keys of 1,000 bytes, 4,500 kept versions are too many. |
| What 0.2.0 wrote | No fixture has such a lock, mount or key. So the scripts in `upgrades` run that program, from `GRIDVAULT_0_2_0_BIN`, and exit 2 without it. |

**Left without a script.**

| Bug | Why |
|---|---|
| Those of libvirt | They need a virtual machine. |
| An emptied mirror ([2153](2153-the-mirror-was-emptied-when-a-copy-was-overtaken.md)) | It was found by reasoning. Two listings must each be held between two supernodes. Not tried. |
| The others that the README has as going by the code | Nobody has seen them. Not tried. |
| Stalls of a large grid, and slower workloads | Benchmarks show them. A test asserts no speed. |

**A control that failed once.** The script on lost orphans at first killed the first six nodes, which stopped anything from none to all of the supernodes. In one of
its 11 controls the status was still `unavailable` 20 s after `gc --free-orphans`. That run's output was not kept, and the cause is unknown. The script now picks six nodes
that stop just one supernode, and five controls have passed since. That does not rule out a bug.
