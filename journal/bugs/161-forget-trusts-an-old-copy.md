# 161. `node forget` trusted an old copy

**How it showed.** A spare node had an old copy of a peer's disk. That peer and three others went down, and `node forget`
said "No data is lost." The copy took the disk's place, and the true disk was refused when it came back, so an
acknowledged backup could not be restored with three nodes down.

**Cause.** `forget` left out of its cost every disk whose id some other node reported, though nobody knew what that disk
held. And of two disks with one id, the one that came second stayed unused, whatever it had.

**Fix.**

- A disk that has turned up elsewhere counts for nothing. If the rest have under 9 fragments, `forget` refuses, and says
  that the outcome depends on that disk. It now counts exactly as the margin does ([162](162-margin-trusts-an-old-disk.md)).
- While a loss is suspected, a node gives a new id to a disk whose id another node is using, and mounts it again. That
  disk then offers its fragments as any stray does (R20). At other times a copy stays unused and untouched, as before.

**Tests.** `r20_giving_a_node_up_is_refused_though_another_has_a_copy_of_its_disk` and
`r20_a_disk_mends_a_loss_though_an_old_copy_has_taken_its_place`, in `tools/sim/tests/terms/last_copies.rs`. An older
test there had five nodes given up without the flag, because their disks were in other nodes. That was this bug's rule,
so it now expects the refusal, passes the flag, and checks as before that the backup is whole.

**Cost.** With four or more peers dead, using their disks in other nodes takes `--accept-data-loss`, even if those are
the originals. Giving the new machine the old node's name still takes nothing. A copy that has got a new id joins the grid
as a further disk, and its old files are deleted once nothing is lost. Speed: not measured.
