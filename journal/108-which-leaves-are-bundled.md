# Which leaves are bundled

*2027-01-05*

> **Partly overturned.** [128](128-fewer-probes-and-even-segments.md) probes less, and bundles short streams too.

## The problem

A bundle of 64 new leaves costs one write in place of 64. But a leaf that is not at the home of its own hash can be
found only through its bundle's least hash, so a second client may store it again. For a provider, disks cost more than
calls. The limit that we set was 1.10 times the space of exact placement on any trace.

## Designs that were rejected before any was built

An earlier study counted calls and bytes on traces of databases, source trees and cloned machines. These are its
figures. Space is against exact placement, on 18 cloned disk images.

| Design | Space | Why not |
|---|--:|---|
| Leaves of 1 MiB | about 3, on six clones | Up to 2.1 on a single database, too. |
| Blocks of 512 KiB, with pointers to slices of them | 1.45 | It also needs a cache of fine hashes that the client must trust. |
| Each segment at the home of its least hash, with no memory | 3.06 | One changed leaf can move a whole segment, so even one client takes 1.7. |
| New leaves join their old neighbours in the base | 1.83 | Clones have the same new leaves among different neighbours. |
| That, probing eight homes | 1.33 | Probes find bundles, but not the few shared leaves inside other clients' bundles. |
| One leaf in 16 leaves a note of where it went | 1.23 | More writes, and the same weakness. |
| A few fixed homes for each tenant | 1.00 | Tenants then share nothing, and each has the room of 16 supernodes. |
| **Bundles, but shared data falls back to its own hash** | 1.09 | Our starting point. |

## What we tried

We made new traces, cut and compressed them with the real code, and counted with a model of the client: ten nights, of
which seven are kept, and clients in turn. Unlike in the study, pointer blocks count twelve times, as they are stored,
and reading the base counts as calls. Every home is another supernode. `night` is eight streams of 512 MiB.

| Policy | Space: 18 images | 6 root file systems | Calls a GB: `night` | skewed database |
|---|--:|--:|--:|--:|
| Exact, with a base | 1 | 1 | 2,281 | 3,334 |
| Any hit spills the whole wave, which may span gigabytes (898e257) | 1.079 | 1.102 | 586 | 618 |
| The same, and a wave spans 128 MiB | 1.073 | 1.072 | 539 | 304 |
| The same, and the last wave's homes are asked too | 1.067 | 1.064 | 545 | 304 |
| The same, but a hit spills only its bundle (a9570d5) | 1.079 | 1.073 | 392 | 304 |
| Only the leaves between the first and the last hit spill | 1.088 | 1.069 | 364 | 304 |
| Only the leaves within 16 MiB of a hit spill | 1.082 | 1.072 | 392 | 326 |
| A hit spills only its bundle, with six probes | 1.071 | 1.079 | 467 | 382 |

Rows three to six are the mean of three salts, and the others are of one. Chance moves a figure for space by about 0.01.

We first chose the policy of a9570d5, as the simplest that met both targets in the model, 1.10 and 500 calls. **On a real
grid it took 1.115** for the 18 images, and 1.124 with metadata. The model had left out the timer that sent a wave after
250 ms once it had 64 new leaves, which on a busy machine was nearly always. With that timer the model gave 1.101. So the
timer now runs only while the source is idle, and the spill goes by distance. Over four salts:

| What spills | 18 images | 6 root file systems | Calls a GB on `night` |
|---|--:|--:|--:|
| The bundle | 1.078 | 1.093 | 394 |
| The whole wave | 1.065 | 1.082 | 583 |
| Leaves within 8 MiB of a hit, and the rest too if under 64 are left | 1.069 | 1.082 | 419 |
| The same, within 16 MiB | 1.067 | 1.082 | 466 |

We took 12 MiB, in 850aaa7. On the real grid the images then took 1.086, and 1.100 with metadata.
[1981](1981-performance-before-0.2.0.md#exact-and-grouped-placement) has the other traces.

Stronger compression would not win that back in general. On pieces of 64 KiB, zstd's level 3 made the clones 4 to 5%
smaller than level 1 does, but the database 9% larger.

Three quarters of a database's calls are probes that never hit. So we also tried fewer probes for a stream whose base is
nearly all bundles. With one probe, the uniform database fell from 609 calls a GB to 319, but the images rose from 1.086
to between 1.105 and 1.141, with clients in a new order each night. With two it was 416 and 1.097. Space won. Sending new
pointer blocks to their old neighbours' home saved 2% of the calls, and was not built.

## Wrong guesses

- **That longer waves could only help.** They were worse for space *and* for calls. A shared update was hidden among
  unrelated changes, and one hit made all of those spill.
- **That a wave could keep its timer.** At 1.2 MB/s, which is what each of 12,000 clients sends in a night of eight
  hours, 64 new leaves take over a minute. With a timer, those clients would never have made a bundle.
- **That a second client finds all that it shares.** It finds the bundles whose least hash it has. Of a shared 8 MiB at
  the start of two streams, one run found only half, since the bundle in which it ended had its least hash further on.
  The third client finds the rest, at its own hashes.
- **That the leaves at the edges of a change make poor probes.** A bundle is lost to others if its least hash is such a
  leaf, and an S3 test met that in two runs of nine. But passing over those leaves cost 0.4% more space in the model.
- **That every probe could be an announcement.** Only a bundle's least hash is written where it was probed. Clients with
  the same update waited 0.8 s for each other's other probes, which never came, and a later night of eight clients fell
  from about 6,000 MB/s to 4,300. The model has no time, so only the benchmark showed it. Since d0ba6a88 the other probes
  announce nothing.

## A stalled home

A bundle has four candidate homes, all of which are probed. The gateway answers "stalled", without asking, for a
supernode that its own overdue writes wait for, or whose leader it cannot hear. That needs no timer of its own. A bundle
that has already been sent stays where it is, since sending it elsewhere would double the load of a grid that is merely
busy. It holds only its own share of the window.
