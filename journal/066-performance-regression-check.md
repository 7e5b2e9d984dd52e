# A check for performance regressions after bug fixes

*2027-01-04*

**The question.** The last pass was to change no speed. So 6a08ddf, from before it, took turns with the new code on an
idle machine of 32 cores, through `scripts/compare --tools gridvault`. Cells are the median (worst) of three.

| | 6a08ddf | 1cce8cf |
|---|---|---|
| A later night, MB/s | 4737 (4645) | 4480 (4370) |
| Its CPU s/GB | 1.71 (1.84) | 1.79 (1.98) |
| All new, MB/s | 949 (869) | 868 (852) |
| Its CPU s/GB | 11.4 (12.4) | 11.6 (12.5) |
| One stream, later, MB/s | 1675 (1418) | 1658 (1497) |
| One stream, all new, MB/s | 552 (474) | 515 (468) |
| Aged restore, MB/s | 1065 (957) | 1021 (907) |
| Its CPU s/GB | 5.62 (6.15) | 6.08 (6.16) |
| Small backups a second | 482 (446) | 467 (434) |
| Their slowest 1% at half of that, ms | 20.5 (22.9) | 25.3 (29.1) |

Every median is worse, by 1 to 9% but for the last, though the ranges overlap. The comparison is not quite fair: only
the new code shared its runs with restic and borg, and the host was busy during its first. At 9e00f7e, with no other
tool, later nights and restores were level (4533 against 4506 MB/s, and 1036 against 997), but all-new data went at 787
against 898, and small backups at 421 a second against 463.

**One cause is known:** [dating a root](062-backup-timestamps-and-clock-skew.md) makes a leader's first root of a minute wait for
nine clocks, and these phases are the first two seconds of a new grid. Medians of six runs each, in turn:

| | 6a08ddf | 2b4ed9a | 2b4ed9a, by the leader's own clock |
|---|---|---|---|
| All new, MB/s | 927 | 894 | 925 |
| Small backups a second | 462 | 453 | 478 |
| Their slowest 1% at that rate, ms | 71 | 99 | 81 |
| At half of it | 20.5 | 20.8 | 21.0 |

The check stays, since a wrong date can lose a backup.

**Two are not explained.**

- The slowest 1% of small backups at half of the top rate were level at 2b4ed9a. At 1cce8cf and 056b79e they were slower
  than 6a08ddf's in six pairs of six: 20.6 to 35.2 ms against 18.2 to 22.9. It is the fifth slowest of about 450.
- Under `scripts/disturb --scale 0.25`, collection at dbe08a9 freed 89, 85 and 85% of what expired, while backups kept
  110, 97 and 101% of their rate. At 6a08ddf it freed 101, 105 and 111%, and they kept 96, 86 and 94%. These did not
  take turns: the old code had a slower machine, and a fifth less to free in the same eight rounds.
