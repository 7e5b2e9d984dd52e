# 4900. A scrub of a full disk read the cache

Found by the simulator's random runs (seeds 400175 and 400777 at 1870718e, [4382](4382-a-scrub-ended-with-a-fragment-missing.md)), and then shown on real
processes: `verify` said that all was whole, and one dead node lost the backup.

While a disk lived on its overflow, `evict` did nothing, and the file still counted as checked. The scrub's flush of the journal was skipped
too, so a rotten journal stayed the only durable copy. Now the scrub evicts there as well, `recall` evicts before it compares, and a journal
that cannot be flushed is read. If it has rotted, the disk is mounted again.

The two scenarios of 48c41331 show it. The end of a scrub still does not wait for the journal's check; no seed has shown that race.

The checker had a fault of its own: it took a scrub's end from one status and the margin from a later one. It now judges one status (8fbd6a99). A review found that this skipped a pass that was undone, so it now waits up to a minute for that pass.
