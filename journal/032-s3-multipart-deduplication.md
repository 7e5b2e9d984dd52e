# Deduplication of S3 multipart uploads

*2027-01-04*

Parts arrive in any order, at any endpoint, and each must be stored before it is answered. So each is cut on its own,
and the leaves near its two ends depend on where the client happened to divide the file. One inserted byte moves every
division. rclone's parts are 5 MiB, some 80 leaves, so those few leaves are a share that is paid again every night.

| Option | |
|---|---|
| Take the parts' leaves over as they are (6aa5753) | Completing reads no data. |
| Read the whole object back and put it | Not built: it would read a terabyte in one request. |
| **Cut only the seams again** (64c6393) | Two cutters that meet stay together, so each seam is cut from the last leaf that could not have depended on the part's end, until a cut falls on an old one. Seams do not depend on each other, and 16 are done at once. |

`scripts/compare-s3 --gib 1`, three runs of each in turn on a quiet machine. rclone uploads 1 GiB, which takes 701 MiB
of disk, and then the same with 20 KB in front.

| | As they are | Seams cut again |
|---|---|---|
| Disk for the second file, after collection | 27.4, 28.1, 29.0 MiB | 0.29, 0.29, 0.35 MiB |
| First upload | 8.33, 8.39, 8.99 s | 8.69, 8.75, 9.48 s |
| Second upload | 5.67, 6.04, 6.06 s | 6.01, 6.08, 6.49 s |

The seams were 4% of the file, nearly as much as a night's real change, and cutting them again adds 1% to 4% to an
upload's median time. The result is also the very tree that `gridvault put` makes, so pointer blocks are shared too.

The parts' own edge leaves are still written, and are garbage until the next collection. Data that repeats with a short
period can keep two cutters apart for ever; after 3 MiB a cut is forced, which costs only sharing. `UploadPartCopy` is
the same operation on one stretch.
