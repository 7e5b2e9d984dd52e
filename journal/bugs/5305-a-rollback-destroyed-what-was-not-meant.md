# 5305. A rollback destroyed what was plainly not meant

**How it showed.** A test of the mistakes that users of other tools have reported, on real processes. Each of these exited 0.

| What | Cause | Fix |
|---|---|---|
| `get` wrote to a device under a running QEMU | It trusted `O_EXCL`, and QEMU uses locks on single bytes | `get` takes those locks, for files too, and holds them to its end |
| `restore` replaced the image of a running QEMU, whose later writes were lost | The same | It looks for those locks on files of 64 KiB or more, and for a writer. The first fix let any reader's lock refuse the whole restore |
| `--delete` half emptied a folder that could not give way to a file | It found out by trying | It rehearses that first |
| `get --in-place` turned a qcow2 image into a raw disk | Nothing looked at the target | An image is replaced only by an image |
| `restore --delete` emptied the folder above the backup's | Only the version was judged | [5310](../5310-what-a-restore-may-touch.md) |
| `--delete` with a pattern deleted nothing that the pattern matched | Patterns are matched against the version | It is refused |
| `--dry-run` passed where the real run was refused, and omitted a file in a folder's place | It was code of its own | It is the restore, up to the first change |
| `get --in-place` kept a set-id bit for another token's program | Root's writes drop none | They are dropped before the first change |

**Tests.** `grid/rolling_back/{disks,refusals}.rs`.
