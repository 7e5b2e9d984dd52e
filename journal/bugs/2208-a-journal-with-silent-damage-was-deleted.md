# 2208. A journal with silent damage was deleted

**Who found it.** An independent test of the recovery guide ([1340](../1340-attacking-the-features-of-a-service.md)).

**How it showed.** Three unreadable journals were copied by hand, with zeros for their bad sectors, and a fourth disk had rot. 12 of 13 backups were lost.

**Cause.** A replay kept a segment only if it met a read error. Zeros or a flipped bit passed for its torn end, and the fragments behind them were deleted.

**Fix.** A segment is kept, and searched for fragments, whenever the end of a group lies behind the place where the replay stopped. Keeping every segment
with a loose end lost: most power cuts leave one, with nothing acknowledged in it.

**Test.** `r11_a_journal_with_damage_that_gives_no_read_error_is_kept_too`.

**Left.** If the damage covers the end of the very last group, that group still passes for torn. So the guide still has the operator keep the old file.

**Cost.** A mount reads a segment with a loose end once more.

**A fault of the fix.** Its first form searched a segment to its stated length, so
`files_of_absurd_lengths_are_read_as_far_as_they_are_whole` never ended. The search now stops where no segment reaches.
