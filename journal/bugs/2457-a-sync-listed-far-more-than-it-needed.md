# 2457. A sync listed far more than it needed

**Who found it.** An independent test of deletion, whose set-up waited in vain for a sync's first copy.

**How it showed.** With 400 keys, a policy at the target and `--limit 16KiB`, the first copy came after about 60 s. With
0.2.0 it came within 11 s.

**The cause.** [2156](2156-sync-judged-a-part-of-a-series.md) lists each series whole. By then the sync had received 360
KB from the source, where 0.2.0 received 90, and 600 KB from the target, for 4. A listing of the one key `db1` also
brought `db10` to `db199`, up to a full page, for the client to drop. And a grid was listed again even if the first
listing had covered all its days.

**The fix.** A leader ends such a listing with its key, and a grid that has no other days is not asked again. The
target's other days must still be listed, and the trees that its policy keeps checked.

**The test.** `a_listing_of_one_key_brings_no_longer_keys_along`.
