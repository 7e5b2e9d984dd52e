# 5811. A restart forgot rot, and a previous owner counted unverified

Found by a test of the margin on real processes ([4915](4915-found-and-not-yet-tried.md)), and by seed 870001797 at 1870718e. Rot that waited for room was known
only in memory. After a restart, a file outside the newest 128 MiB counted again. And a previous owner's files counted as soon as it had listed them.

| Where to keep the rot | Verdict |
|---|---|
| The disk's note of distrust | It has the whole disk verified after each restart, for two scrub passes. |
| A mark of a gap | The file would count as short, and four disks with rot in different places would show as a loss. |
| A new kind of mark, or a note in the map | It needs level 13. |
| **An empty side file** | Chosen. A file with side files is verified after each mount already, by 1870718e too, and a whole fill removes them. |

The mark goes through the journal, so a full disk's overflow takes it. Marks may have a quarter of that, some 2,000 at least. One that proves true has the whole slot verified.
The first try reported the mark as any side file. Those keep a previous owner's file from being released, so a full grid with lost blocks no longer grew. It is reported as rot instead.

One predicate, `Held::is_unproven`, now says which files must be verified before they count: for owners, for previous owners, and in a self-survey. A previous
owner's are checked ahead of ordinary repairs, since nothing but a scheduled scrub used to ask for them.

**Cost.** One commit and one deletion for each rotten file. A previous owner that restarts reads up to 128 MiB for each slot, and the margin is one lower until then.

**Tests.** The two `r8_` scenarios in `terms/scrubs.rs`. The simulator's data never reached beyond the sample, so its size is now among the `Limits`.
