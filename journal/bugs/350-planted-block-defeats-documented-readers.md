# planted-block-defeats-documented-readers

*2027-01-05*

**How it showed.** An `append` token was the first to store a run of zeros, as two zstd frames or with a window of 2 GiB.
Later backups deduplicated against it, and `tree.py` and `recover.py` could not restore them.

**Cause.** Blocks were checked with zstd's one-shot decoder, which takes more than the documents promise.

**Fix.** A new block must be exactly one frame, with a window of at most 8 MiB. It is checked with the streaming decoder,
so a frame that reaches back beyond its window fails too. Both Python readers take several frames and any window, for
what is stored already.

**Tests.** Those of `block/compressed.rs`, `a_block_that_is_slow_to_decode_or_is_not_one_frame...` in
`sim/tests/hostile.rs`, and a step of `scripts/check/python-example`.

**Cost.** A leader copies a compressed block's data once more; not measured. Other clients must not use a larger window.
