# 1141. Attacking the design of the packed leaf

A review of [1151](1151-the-packed-leaf.md), before anything is built on it. Points 1 and 2 were measured in a small model: random
cuts in place of keyed ones, zstd at level 1, and Padmé. All else is from reading the design beside today's code and that of 0.1.0.

## Lengths and cuts

**1. With plain lengths in view, the grid needs no key to recognise a known file.** It cuts its candidate at the lengths that it sees,
compresses and pads each piece as a client does, and compares the stored lengths. The design even pins zstd, for healing. A
directory's large file begins at a leaf, so there is no offset to search for. Of the first MiB of 40 programs and libraries, a wrong guess
passed 4.5% of the leaves that were compared. Two leaves ruled out all 39 other files in the median, and nine at most. So keyed cuts,
at 1 to 2 CPU s a GB, protect only data that does not compress.

| Way out | Price |
|---|---|
| State that the grid can confirm any file that it knows and that compresses | None. But then ask whether the costly cuts are worth having. |
| A mode without compression and deltas, for those who need that hidden | Space. The format allows it already, as `raw`. |
| Pad by a keyed, random amount | More space, and it only raises the number of leaves that the test needs |
| Hide the plain lengths | What 1151 rejected. The grid could still align a file's profile of compressibility, with more work. |

The first two are the honest ones. No document may say that the grid learns nothing of which files a tenant has.

**2. Padding a large file with zeros hides nothing.** Zeros compress. For data that does not, the last leaf's stored length gave the
file's size to within 50 to 2,247 bytes, where Padmé at 100 MiB is meant to blur 2 MiB. The leaves of zeros after it are all one
block, and so can be counted. Pad with keyed random bytes, and pay for them, or drop the padding and state the leak.
And every stream shows its exact length, in its root, not only one of under 32 KiB.

**3. Some cuts do not depend on the key.** As the last of equal values wins, data of a period *p* is cut every ⌊96 KiB / *p*⌋ × *p*
bytes, and a run of one byte every 96 KiB. That shows the layout of a disk image's empty space, which 1 shows too. The design must
also name the field of P: modulo 2⁶⁴ it is no universal hash.

## Old clients

**4. A client of 0.1.0 ignores `secret =`, and uploads plain text.** It accepts unknown settings: that was tried. `--require-secret`
would refuse only its root, when the blocks are on the disks. The gateway must refuse plain leaves, and queries, of such a domain.
So a client must say that it has a secret, and the token or the domain must demand one. A sealing client must never ask for a
plain address either, as the probes "for the whole form" and healing would: the grid knows the salt.

**5. A packed leaf without bases does not raise the 64.** Late in a plain stream it has an old client write good bytes and then fail, and
so does a list over plain leaves. Refuse an unsealed packed leaf that has no bases and is no list, and a list that has no packed sibling.

**6. An old client calls a sound version broken.** A height of 32 or more is `Error::Broken` there, so its `verify` prints "not whole",
and the manual says to remove such versions. The gateway should refuse to give a tree with packed blocks to a client that
has not said that it reads them, with a message that says to upgrade. A sealed tree has no mark in its top's height, so this takes the root's facts.

## Heights, chains and lists

**7. "Counts as 0" is wrong for the commit check.** It must follow bases, or a root is written on a lost one (R10). With raw heights
it does follow them, but `Walk` takes each packed leaf for a high pointer block and reads 8 at a time, and `unsafe_hits` withholds every
hit on one. `Detour` looks at a leaf's home and not at its bases'. Some 30 places compare a height with a number. Make it a type
first, with separate questions for "is a piece of the stream" and "has children".

**8. A hostile chain is bounded for each leaf, and not for each byte.** A leaf of one byte may need 31 blocks of 1 MiB, so a stream of
1 MiB can ask for 31 TiB of decoding, from bases that outnumber any cache. That does not spoil only its own version: an administrator's
`verify` and `expire`, and a shared S3 endpoint, read it. Bound the content of all needed blocks by a multiple of the leaf's own size.
Sizes are under the parents' hashes, so a reader can refuse before it decodes. It must also apply the grid's rule for unusual zstd
frames, which the grid can no longer check.

**9. A lost list is a lost block to the grid.** The commit check would refuse each backup that reuses its pointer block, `expire` would doubt the
version, and `status` would stay `unavailable`, though all restores. The check and the count of losses must skip children of size 0.

**10. A false list gives wrong bytes with no error,** since each leaf agrees with its own id. "Its own token wrote it" is the grid's word, so for
a sealed base the root's MAC must be checked first. 1151 leaves that step out. As written, its reader also refuses every list, whose content is longer than its
header's size of 0. Exempt lists, and refuse one wherever a piece of the stream is expected.

## The seal, against today's roots

**11. The sealed start is the grid's word.** `began_ms` comes from `Time`, or is the root's own time if that call was late. A hostile grid can date a
backup a year ahead, have the client seal that, and later offer it as the newest "under its true time". Seal the client's own clock, and print
that. It can lie in the payload, so `Seal` need not change. The version's id is sound to seal: a writer knows it beforehand, and must seal again for each new request.

**12. The payload is not encrypted.** A directory's has unkeyed hashes of the machine's name and of its mount points' paths, and the time of
its last change. Seal it, but for its marks.

**13. `has_deltas` is the writer's word, and not under the MAC,** yet `--whole` would rely on it. Go by the top's height, and have the grid set the field from
the receipt.

## What held

Addresses over stored bytes under a key of their own; the children as associated data; GCM-SIV with a derived nonce; heights that the
grid computes from receipts; the 64, which stops a client of 0.1.0 at the top of any tree with a delta; and a MAC of the top alone.
