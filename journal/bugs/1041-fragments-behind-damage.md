# 1041. A fragment is believed for its checksum, wherever it lies

Ends what [880](880-an-unread-journal-is-deleted.md) left, and [952](952-a-last-batch-is-fetched-without-room.md).

**The problem.** A disk took fragments back from a segment of its journal only up to the first bad frame, and only where the
container had no hole before them. With three such disks and a fourth dead, a backup stayed lost though all its bytes could be read.
`inspect` and `recover.py` did not look into such a segment at all.

**The trap.** Frames have no key, so a backup can hold bytes that are a valid frame. Whatever a search finds behind damage must
therefore never be replayed.

**Options.**

| Option | Outcome |
|---|---|
| Write what is found into the container | A planted frame could overwrite a good fragment. |
| Write it into a side file, and offer that for a short or missing container | Reads would work. But a survey goes by lengths, and a container that is cut short is never examined, so the blocks would stay "lost" and unrepaired. Not built. |
| A side file, and the container is lengthened with zeros | Chosen. To all other code it is a container that was replaced around a bad sector, so reads, repair and the sweep needed no new case. |

Each run of frames has side files of its own, so that a false frame hides no true one. A found write is dropped if it names a term
that the disk has not joined, or an offset that the journal was too short to reach. A file with side files is verified after each mount,
even if it is not among the newest: its zeros would otherwise count in the margin. The same code shows the result to `inspect`, in memory.
`recover.py` searches every segment, and now reads around bad sectors in any file, where it used to stop with an error.

A mount notes up to nine places in each damaged stretch that fail to read, and the disk is mounted again once one of them does. Errors that pass
only between those places still wait for a restart of the node.

**952.** A fill checked for room by the container's length, which leaves out an unconfirmed last batch. It now goes by the end of the last
fragment that it lacks. The scenario fetched about 300 kB in vain in two minutes, and now none.

**Cost.** None without bad sectors. A search tries each byte of a damaged stretch; that was not timed.
