# 1361. `mount`, `diff` and `--at`

**Reading ahead goes by the stream, not by the file.** A download for each open file would have been simpler. But the kernel's reads
arrive out of order, and a tree's small files would each cost a round trip. So chunks of 128 KiB lie in one cache. Each remembers how many
were read in a row before it, and four times that many are fetched ahead, up to a third of the cache divided among the open files.

**Threads.** On a busy machine, with 3 GiB of real files and `diff -r` of 45,671 files:

| Requests are answered | A large file, of `get`'s rate | `diff -r` |
|---|--:|--:|
| As tasks of the runtime, read by one thread | 71 to 74% | 30 s |
| On 32 threads, each of which reads its own | 57 to 62% | 14 s |
| On 8 such threads | 47 to 71% | 16 s |
| The same, with a streak that outlasts reads out of order | 78 and 92%; a third run was slower | 13 s |

I first blamed the kernel's 128 KiB of reading ahead. Raising that to 4 MiB made it *slower*, which gave the cause away: with more reads in
flight, a chunk was often asked for before its predecessor, and the streak began again.

**`latest` is no symbolic link,** since `find`, `stat` and `cp -a` would not follow one. It is a second name with inodes of its own, because
the kernel allows a directory one name. An inode number is a keyed hash, and a second hash turns a collision into an error.

**A request cannot be interrupted.** The library offers that, but any handled signal would then fail a `stat` with `EINTR`, which programs
do not expect. So a request can wait for `--timeout` while the grid is down.

**`diff` reads what stamps cannot prove.** Size and time alone miss a file that was rewritten and given its old time, and call a file
modified that was only copied over itself. The test has both. In a tree without stamps, as on NFS, it therefore reads every file.

**`--at` goes by when a version was stored,** as `ls` prints it, and takes in the whole of that second. "From last Tuesday" means the
state at the end of that day. The parser tries each format, and refuses a text that fits two. Its first version took `3M ago` for minutes,
and `2027112` for the second of November.
