# A power cut and a lost registry can undo a setting

*2027-01-05*. **Still open.**

**How it shows.** `budget`, `domain set` and `node forget` return while only the registry has their map durably. If the
nodes lose power before they have saved it, and the registry is lost too, the rebuilt map lacks the command. With working
disks that window is one sync. With hanging disks it lasts as long as they hang.

**Cause.** `answer_once_spread` counts the nodes that have the map in memory, and after 2 s makes do with the registry.

**Harm.** The command has to be given again. No backup comes to harm: a peer joins no term before it has saved its map
(R8), giving a disk up destroys nothing (R20), and a placement decides only where new blocks go.

**Why it is not mended as revocations were** ([621](621-power-cut-undoes-a-revocation.md)). A revocation needs nine peers
anyway, so it can insist that four save it. These commands must work when no four nodes can save anything: `node forget`
is the way out of such an outage. Waiting for the disks only as long as that is convenient would leave the very case that
the test shows. No fix was tried. One would refuse while nodes that are up have yet to save the map, and would have to
tell a hanging disk from one that is to be given up.

**Test.** `known_issues::power_cut_undoes_a_setting`, which is expected to fail. It shows it for `budget`.
