# 3925. Real inputs, by each way in

Nothing was tuned to these. One run each, with 16 nodes in memory on 12 cores of a busy machine, after [3922](3922-the-transports-cpu.md) and before
[3923](3923-what-bounds-one-stream.md). Each cell has seconds and CPU seconds, of client and grid together, for the first night and for an unchanged second one.
borg 1.2 has zstd 1, and both peers write to a local folder. They know an unchanged file by its times, if they believe those.

| Input | Way | Plain | With a secret | borg | restic |
|---|---|---|---|---|---|
| A tar of PostgreSQL's programs, 44 MB | `put` | 0.3, 0.7; 0.1, 0.1 | 0.2, 0.7; 0.1, 0.1 | 0.7, 0.7; 0.6, 0.6 | 0.9, 1.9; 0.7, 0.6 |
| A tar of shared libraries, 762 MB | `put` | 1.3, 9.0; 0.2, 0.5 | 1.9, 9.2; 0.2, 0.5 | 4.2, 4.2; 2.0, 2.0 | 2.9, 15.3; 0.7, 0.6 |
| `/usr/share`, 55,000 files | `backup` | 3.1, 14.0; 1.8, 5.2 | 3.7, 15.4; 1.8, 5.5 | 15.4, 15.4; 5.6, 5.6 | 13.9, 29.9; 3.0, 4.7 |
| A qcow2 image with a JVM, 592 MB | `--export-with` | 1.8, 8.9; 0.6, 0.7 | 1.8, 8.6; 0.5, 0.6 | 3.5, 3.4; 2.0, 1.9 | 2.7, 11.6; 1.0, 0.8 |

Gridvault is the quickest in each row. It loses in CPU in two places:

- **New data costs 2.1 to 2.6 times borg's CPU.** Half of it is the grid's. That is the worst gap, and the subject of 3922.
- **The tree's second night** cost more than restic's. Its files have whole seconds for times, so they are all read again, and the tree is scanned twice. But over a
  fifth of the CPU was `malloc`'s lock, which 3923 mends.

**S3** has no peer here, and no secret. The figures are the nodes' CPU alone. One PUT of 507 MB took 1.3 s and 3.0 CPU s, and 1.1 s and 0.3 the second time.
But rclone's 53 parts of 264 MB took 4.2 CPU s, and 3.1 when nothing was new, and 763 small files took 16 ms each. Those profiles are flat, with wake-ups on
top: it is the calls and batches of each request. Not mended.
