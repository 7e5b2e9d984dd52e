# 3920. Direct reads on FUSE, and their proof

**The problem** was left open by [3670](bugs/3670-a-short-read-was-stored-as-zeros.md). If a FUSE server answers every read of some place
with too few bytes, the kernel fills its pages with zeros. Both readings of `backup` or `put` then agreed, and the zeros were stored.

**The wrong guess: `O_DIRECT` alone cures it.** A server that had 50,000 of 100,000 bytes saw a read of 100,000 at 0, and then one of 53,248
at 49,152, and `pread` returned 100,000. The kernel's common code finishes any short direct read through the cache, for the sake of btrfs.

| Option | Outcome |
|---|---|
| `RWF_NOWAIT`, which forbids that fallback | FUSE refuses the flag. |
| Asynchronous reads, which have no fallback | Only with servers that ask for `FUSE_ASYNC_DIO`, which libfuse 2 does not. Going by the kernel's design; not tried. |
| Ask for the size after each read | The kernel keeps the size if anybody has asked for it during the read. That is the bug's trigger. |
| **Read directly, and look whether the read's last page is in the cache afterwards** | Built, in `os/fuse_reads.rs`. The fallback always leaves that page. |

The look costs one `mincore`, and only for data in which a page ends with a zero. A page that is there may be another program's, so the
cache is dropped and the read made again, four times in all. So a share that fails once now fails no `put`: the test that expected exit 1
for that now expects the right bytes, and exit 1 for a share that keeps failing.

`mincore` calls every page cached for a user who may only read the file. A major fault then tells the truth, for one more read of 4 KiB.
That was not made the only way, since a server that streams, as from an archive, would have to seek back after each piece.

The flag is set with `fcntl`, after the opening. Servers that pass a file's flags on would otherwise need aligned buffers of their own. If a read
is refused as unaligned anyway, the flag is cleared.

**The second wrong guess: the page stays long enough to be seen.** Each opening of the file empties its cache, and an opener that waits for the page's
lock does so just as the read returns. Beside a loop of openings, 3 to 10 of 20 backups still stored zeros. Nothing was found that makes the fallback
fail, or that counts it for the thread. So the file's first page stays mapped as a *witness*, for one more read of 4 KiB. If it takes no fault
after the look, nobody has emptied the cache, and the look is proof. Otherwise, and in a file of one page, the read is believed after 24 looks that
found nothing, and refused after 4 that found the page. That is no proof, but even if half of the looks miss, both readings pass under once in 10^9 times.
To refuse at once would fail the backup of every healthy file that is often opened. An event of inotify comes only after the opening has ended, which is too late.

`fadvise` leaves the pages that another program has mapped, so the cache is emptied by an opening too. The price: a healthy file is refused if a
program touches the very page during each of four reads.

**What no look can tell:** if the server makes the kernel keep its cache, and a program has mapped the made-up page, that cannot be dropped, and the
read is believed. To refuse it would fail every backup of a running program on such a share. A file that cannot seek has only one look.
NFS and SMB are read through the cache as before. No server of either was at hand.
