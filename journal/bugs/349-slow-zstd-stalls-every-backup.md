# slow-zstd-stalls-every-backup

*2027-01-05*

**How it showed.** One `append` token wrote 4 MB/s of valid zstd that took 0.2 s a block to decode. Its leader missed
heartbeats, and another domain's backup took 10 s instead of 0.1.

**Cause.** A frame could have any number of zstd blocks, each of which rebuilds the decoder's tables. And a write that
declared little data was decoded on an async thread.

**Fix.** The headers of a new block's frame are walked first. It may have four zstd blocks, and one more for each KiB of
its data, which stock encoders stay well within. So decoding takes time in proportion to the data, for which a write is
charged. Zstd is never decoded on an async thread. Stored blocks are read as before.

**Tests.** `a_block_that_is_slow_to_decode...` in `sim/tests/hostile.rs`, and those of `block/compressed.rs`.

**Cost.** A small compressed write waits for a compute thread; not measured. An encoder that flushes more often than
every KiB is refused.

**Left.** A slow block that is stored already stays slow for its readers.
