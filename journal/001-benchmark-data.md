# The benchmark's synthetic backup data

*2027-01-04*

**Problem.** Every later version is measured against the first, so the data cannot change once figures are on record. It
must be made as it is needed (a night is larger than any disk we have), be cheap enough not to be what is measured, and
not flatter us.

**Night 30 without nights 0 to 29.** Each 128 MiB segment is a list of pieces of endless, seeded material. A night
splices the list, and only the list is replayed. Making night 30 of a 4 GiB stream ran at 14.8 to 16.5 GB/s on one core,
in three runs (all figures are as of 21591a9). We had planned to make one stream on several threads, expecting about
4 GB/s, and dropped that.

**Compressibility.** Noise mixed with zeros, or noise with a small alphabet, would halve under zstd too, but leave it
either no literals or no matches to work on. We did not build those. The material is phrases with random fields between
them, and one region in eight is noise. zstd 1 took it at 0.77 to 0.83 GB/s. That is still faster than on real files, so
all tools' first nights look cheaper here than they are in life.

Two things surprised us. (All figures here are from a draft whose fields were a byte shorter.)
- The ratio depends on where blocks begin. The vocabulary changes every 256 KiB, and 64 KiB blocks that line up with
  that compressed 2.29 to 1, against 2.0 on night 30, when they do not. The test uses blocks that do not, like leaves.
- Blocks of 2 MiB, as borg cuts them, compressed 2.23 to 2.28 to 1, where those of 64 KiB gave 1.99 to 2.02. That
  advantage is real, and we left it in.

**Variance.** Sizes depend on rank and not on the seed, noise comes in turn and not by chance, and each segment's night
has a fixed budget of 5%. A new seed changes the bytes, and little else.

**Many machines** meet through keys in the grid itself. A start time on the clock would line up only the first phase,
and a link between the machines would be one more thing to set up.
