# 1521. Forgetting four peers without a leader

## The problem

`node forget` goes by the leaders' surveys. With four peers gone no term can end until one of them is forgotten. So if the leader
is among the four, or the others have restarted, there is no survey, and the command would want `--accept-data-loss` for
[8+4 data](1520-eight-and-four.md) that is whole. A power cut, the failure that 8+4 is meant for, always leaves it so.

## Options

| Evidence | Why, or why not |
|---|---|
| The domains' settings | They say nothing of blocks that are not converted yet. |
| The dead leader's last report | It can lack the last second's 9+3 backup, and a coordinator that has restarted has none. |
| One peer reads its log | That was the first plan. It tells the parity, but after a restart nothing shows that the other seven have their files. |
| **Each of the eight surveys itself** | Chosen. |

A disk loads its index, finds no 9+3 block with or without the last batch, compares its files' lengths with the entries, and
verifies the newest 128 MiB unless its mount has (R8). The coordinator wants eight slots whose logs lack no batch that it knows
to be acknowledged. Only a grid that uses 8+4 is asked, and only about supernodes that would otherwise refuse the command.

The last batch of an idle supernode is often the one that converted its last blocks, and might yet be voided. So a leader follows
such a batch with an empty one at once, as it does after a root.

## What failed

At first only owners were asked. One of the first 40 random runs destroyed four nodes a quarter of a second before the coordinator
recorded some moves. The map then named an owner that had nothing, in a term that could not open. Previous owners are asked too.

## What it costs

Each disk loads one index at a time, and the command is told to retry until they are through. A slot that was half way through a move or
a repair has its fragments on two disks, of which neither passes alone. The flag is then needed, though passing it loses nothing.
