# Admission control: request amplification and decompression bombs

*2027-01-05*

> **Partly overturned.** A write's decompressed size now counts in the node's window
> ([102](102-admission-by-measured-delay.md)).

A gateway admits calls by the length of their requests. At 5139007 three small requests cost far more than that.

| Call | What it cost | Now |
|---|---|---|
| A listing | Its prefix, of up to 4 MB, was copied for each supernode. A page could be 1,000 roots of 10 KiB, and the gateway held at least 8 from every supernode. | A prefix is no longer than a key. A page ends at 512 KiB, and the gateway drops what lies beyond a page as the answers come. |
| A read | Each address was charged 64 KiB, and could be a block of 1 MiB. The rest was charged only once the reply had been built. | The rest is reserved as soon as the blocks are located, and before they are fetched. |
| A write | 4,096 blocks of zeros, 50 bytes each, made leaders unpack and hash 4 GiB. Hanging up freed the charge, and not the leaders. | A write unpacks to 16 MiB at most. One that compresses by more than 4 to 1 is charged for that, until it is answered. |

For reads, the simpler way was to charge 1 MiB for each address. That would have let one connection have only four reads
of eight small blocks in flight. For writes, the other way was to cancel the leaders' work, which needs a new message
between nodes and a job that can be interrupted. Neither was built. Our own client puts about 8 MiB of leaves into a
write at most, and data that compresses less than 4 to 1 takes the same path as before.

With 800 reads of 1 MiB at once, the gateway's peak was 235 MiB. Under listings with a prefix of 4 MB it was 120 MiB.
Six seconds of the largest bombs that are still allowed, hung up on at 12 gateways, cost their leader 33 s of CPU. A
backup of 19 MiB took 0.21 s before them, and 0.28 s just after.

Going through the other calls found three more, all now bounded: an order was parsed at up to 4 MiB before its sender's
role was checked, a revocation put a name of any length into the map, and the table of tokens had no limit. A status,
which asks every node, is now charged like a listing.
