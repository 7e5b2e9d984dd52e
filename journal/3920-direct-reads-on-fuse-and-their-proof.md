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

**What the look cannot tell:** a page that another program has mapped cannot be dropped, so a read that ends in it is believed.
NFS and SMB are read through the cache as before. No server of either was at hand.
