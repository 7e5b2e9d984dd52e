# Bad sectors

*2027-01-05*

> **Partly overturned.** The control read of another file now goes to the device, past the kernel's cache
> ([079](079-last-copies-and-returning-disks.md)).

**The problem.** The simulated disk could fail reads at random for a while, but had no sector that stays bad, which is
how real disks most often fail. With such sectors, four things went wrong:

1. A fill reads its file whole, and rightly will not replace an unreadable file while some block cannot be decoded. So
   one bad sector beside a lost block failed every fill of that file, and the sound blocks in it were never mended.
2. A peer reads neighbouring fragments as one stretch, and reported all of them bad if that failed. With one bad sector
   on each of 12 disks, and no more than 3 under any block, a read found "0 of the 9 fragments" until a repair had run.
3. A bad sector in the journal or the identity kept the disk from ever being mounted. 3 of the first 80 seeds failed so.
4. The other way round, *one* failed read of a promise made a disk give up its name, and with it all its data.

## Options

| Option | Why not, or why |
|---|---|
| Mend a file in place, and leave the rest alone | It destroys nothing, but cannot heal a sector that a lost fragment shares with sound ones, nor an inherited file. It does not help the journal. |
| Keep the unreadable file beside the new one | A second file for every reader, survey and release to know of. |
| Take every failed read for rot | With half of the reads of 8 disks failing for a while, fills destroyed fragments for good. It is now a mutation. |
| **Tell a bad sector from a passing failure, and then treat it as rot** | Chosen. One function, `Volume::salvage`, and the repairs that exist already. |

A sector is bad if it fails eight times while a read of another file succeeds between each two. If reads fail at random
with the chance *p*, that happens with the chance (*p*(1 - *p*))^8, which is at most 1 in 65,536. Anything else is still
an error, after which nothing is replaced. Only a read that has failed pays for any of this.

## What is left

- The other file may be answered from the kernel's cache, so a controller that fails all reads for a moment can pass for
  bad sectors. The repair then still has to write and sync on that disk before anything is given up.
- Both copies of the identity lie in one sector, as do both of a promise. If that goes bad, the disk comes back as a
  new one and is rebuilt. Parting the copies would double some hundreds of small files, which are a megabyte or so of a
  disk's terabytes.
- A disk none of whose files can be read is taken for dead, and not mounted. Random runs therefore spare one file.
- The simulator lets a write to part of a bad sector succeed. A real file system may fail it, and the disk then counts
  as failed. No real disk with bad sectors was tried.
