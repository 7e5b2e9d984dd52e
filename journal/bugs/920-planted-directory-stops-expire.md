# 920. A planted directory of 28 blocks stopped `expire` for every domain

**How it showed.** A tester, on real processes, used an `append` token to store 16 million leaves of one byte, each under 24
pointer blocks, with a directory's metadata. `expire ""` then never ended and deleted nothing, even after the token was revoked.
Nor did `verify` of that key end.

**Cause.** A catalog was read like a restore, which walks every repetition. Its size was bounded in bytes, but not in blocks.

**Fix.** A catalog is read a level of its tree at a time, each distinct block once, and repetitions are copied in memory
(`crates/client/src/get/in_memory.rs`). That serves `expire`, `verify`, `files`, `restore` and `backup`. A budget of blocks would
have been shorter, but could refuse an honest backup that was cut differently.

**Tests.** `a_planted_directory_of_endless_repetitions_stops_neither_expire_nor_verify` in `crates/gridvault/tests/grid/access.rs`, and
`any_range_of_a_stream_that_repeats_its_blocks_is_read_into_memory` in `crates/client/tests/backups/main.rs`.

**Cost.** A catalog is fetched from one gateway, 128 blocks at a time; not measured. As before, a command that is given a planted
key may hold up to 8 GiB of catalog, and `expire` reads up to 16 MiB for each version that it keeps.
