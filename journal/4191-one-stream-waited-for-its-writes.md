# 4191. One stream waited for its writes

**Problem.** One stream of new data kept only 4 of 12 cores busy. [3923](3923-what-bounds-one-stream.md) had guessed at the writer's memory.

**The roofline.** New data costs 8.3 CPU s/GB, which allows 1,450 MB/s on 12 cores. The client's one thread took 0.87 s/GB, two thirds of it for
the connections, which allows 1,150. A bundle has 7 MB of the stream, and its write takes 45 to 60 ms. The window had room for four, which allows 500.

**Method.** One build with switches printed the time of each batch, wave and write. A cached file of 2 GiB went to 16 nodes in memory, on 12 cores of a machine
at a load average of 120. Each row is the mean of two runs by turns, with all the other changes in place.

| | MB/s | CPU s/GB | The client's MiB |
|---|--:|--:|--:|
| 9d180e52 | 323 | 9.96 | 117 |
| Before these changes (other runs) | 428 to 483 | 8.2 to 8.4 | 150 |
| **All** | **886** | 8.29 | 177 |
| Without 36 MiB more for compressed blocks | 567 | 8.29 | 148 |
| Without two threads for the connections | 688 | 8.13 | 180 |
| Without encoding a write as it leaves | 872 | 8.51 | 207 |
| With 48 MiB, jobs of 1 MiB and ten scanning jobs | 906 | 8.31 | 194 |

The guess was half right. More memory alone ends at the client's thread, and threads alone end at the window, which is why 3923 saw each fail.

**The memory is lent only to a file, and only while writes take under 250 ms.** A busy grid has enough writes waiting, and the night must not get more.
A pipe keeps its 128 MiB. A window of six waves for everybody was as fast, but took 212 to 238 MiB.

**The threads begin after 16 MiB.** With all connections on other threads, a later night cost 0.1 s/GB more, in wake-ups.

**A later night** was bound by the chunker's turns: each of 1,024 jobs had to wake a thread before the next could have its turn. A thread now takes the turns of
all jobs that have guessed their cuts. That gave 2,920 MB/s against 2,635, and 1,900 for 9d180e52. The runs without it differ by a fifth, so the gain is uncertain.

## A later night waited for its own task

Only 2.5 cores were busy, and ten jobs in place of six gained nothing. The put's task began each job, and while it worked on a batch all of them ended. But a
later night frees nearly all its data, so what is scanned ahead takes no memory. A thread now goes on to the next portion by itself, for as long as the
*data* of the jobs has room. Medians (and ranges) of three runs by turns:

| Jobs ahead | MB/s | CPU s/GB | MiB |
|---|--:|--:|--:|
| 9d180e52 | 1,656 (1,506 to 1,785) | 1.49 | 84 |
| 6, as before | 2,339 (2,203 to 2,573) | 1.32 | 97 |
| **36** | 3,122 (2,725 to 3,169) | 1.26 | 113 |
| 72 | 2,738 (2,584 to 3,016) | 1.32 | 122 |

## A pipe's memory

A test holds a pipe to 128 MiB. It took 107 and 120 there, and with a faster source up to 133, also before these changes. About 25 MiB are the program's own
pages. The pool of buffers is fullest at the start, the heap later, and both kept their peaks.

| Four runs with the faster source | MiB |
|---|--:|
| Before | 118 to 126 |
| Four spare buffers, not 64 | 110 to 115 |
| No shortcuts to leaders | 114 to 116 |
| No huge pages; three jobs; 12 MiB for compressed blocks | 115 to 122; 116 to 125; 121 to 129 |
| **Five spare buffers, and 256 KiB of each write encoded ahead** (eight runs) | 112 to 125 |

With four spare buffers a later night from a pipe took 0.07 s/GB more, and with six nothing.
