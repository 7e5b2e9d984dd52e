# 2118. An empty version became good once its series had one key

**Found by** an independent test of retention, on real processes.

**How it showed.** Under `--together`, one pass kept the last version with data beside an empty one of the same key. The next deleted it.

**Cause.** The judge told a joint series by its having several keys, and the first pass had left one.

**Fix.** The judge is told of `--together`. So a thief's second key no longer changes any grade either.

**Test.** `an_empty_version_is_no_better_once_its_series_has_thinned_to_one_key`.
