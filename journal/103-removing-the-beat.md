# Removing the beat

*2027-01-05*

> On an idle machine the beat does save the grid an eighth with many streams, and costs some of the rate. It stays
> removed ([143](143-the-grids-cost-in-a-later-night.md)).

## The problem

Leaders held bulk writes back until a common tick of 10 or 20 ms, so that a disk could sync once for many thin batches
([029](029-write-path-cpu.md), [048](048-adaptive-group-commit.md)). With bundles, a write is one thick batch for one
supernode, and the beat had to count streams by a field that served nothing else.

## What was measured

`bench night` with 64 clients and 1 GiB, on 16 nodes on tmpfs, in turns. The grid's CPU s/GB in later nights:

| Placement | With the beat | Without |
|---|---|---|
| Grouped | 1.86, 1.96, 1.87, 1.58 | 1.70, 1.99, 1.86, 1.68 |
| Exact | 1.88, 1.96, 1.97 | 2.02, 1.92, 2.05 |

The machine was **very busy**, so the rates say nothing. That also makes batches form by themselves, and may hide a gain
on an idle machine. Hard disks and large grids were not measured.

## The choice

The beat is gone (e639ab2). It saved nothing with bundles, and 3% without. A disk still waits 2 ms for other batches.
