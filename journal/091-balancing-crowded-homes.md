# Balancing the supernodes of a crowded home

*2027-01-05*

## The problem

The balancer weighed a slot by its supernode's share of the addresses, never by bytes. A client that aims at one home
makes supernodes that are full, and have a share of 2^-16 or less. The children of a split keep their parent's disks,
and nothing had a reason to move them. All figures here are from the model grid of `placement/tests/homes.rs`.

## Options

1. **Shares alone,** as before.
2. **Bytes for every supernode.** Not built. Sizes are unknown for a moment after each move, and change with every
   backup, so every grid would pay for a rare case with plans that never rest.
3. **A narrow supernode counts as an average one.** Not built. It needs only the map, but cannot tell the full
   supernodes of a home from the empty ones that its lopsided splits leave.
4. **Bytes for narrow supernodes only:** those with under half of the mean share. A uniform grid seldom has any.

The fullest disk's bytes, as a multiple of the mean:

| Nodes | At one home | Spread evenly | Option 1 | Option 4 |
|--:|--:|--:|--:|--:|
| 48 | 8 TiB | 0 | 4.00 | 1.00 |
| 48 | 8 TiB | 8 TiB | 2.50 | 1.04 |
| 240 | 30 TiB | 60 TiB | 7.34 | 1.05 |

We chose 4. Moves for balance wait while a narrow supernode has not reported its size.

## What failed

Twice, plans undid one another for ever. Neither had been seen while weights were powers of two, and nearly equal.

- **A plan moved a heavy slot onto a disk, and light slots off it.** Only part of a plan begins at once. The light slots
  left, the heavy one waited, and the next plan sent the light ones back. Now no disk both gives and takes in one plan.
- **Two disks differed by just one slot,** which went back and forth: a measured weight is not exact, so each move
  seemed a gain. The model grid did not show it, and the 15th of the simulator's random runs did. A move must now gain a
  sixteenth of its slot.

## Bundles larger than `--split-at`

With `--split-at 2MiB`, as in tests and demonstrations, one honest bundle is over the threshold. It splits its supernode
until the prefix has its whole home, and leaves an empty one at each step. For 50 bundles of 4 MiB on 16 nodes:

| A supernode must reach a container's size before it splits | Supernodes |
|---|--:|
| Never | 621 |
| If it is narrow | 185 |
| If it has less than the mean share | 57 |

We chose the second. It stays nearer to what `--split-at` says, and needs no second notion of narrow. At the default
sizes the rule has no effect.

## Left open

- Supernodes never merge, so the empty ones stay: up to 16 for each `--split-at` of data that a client aims at a new
  home.
- Until it first splits, a crowded supernode is not narrow, and loads its 12 disks with up to a ninth of `--split-at`
  each.
