# 1285. Removing a domain, and erasing its bytes

## The problem

Offboarding took two loops in a shell, the domain stayed listed, and `grep` still found its data after three runs of `gc`.

## Removing

| Option | Verdict |
|---|---|
| Mark the domain in the map, and let the grid delete its versions as their locks end | One more state for every call to heed, and a deletion that goes on for a year with nobody watching. |
| The command revokes and deletes by the ordinary calls, and the grid gives up the name once nothing is left | Chosen. Every step can be repeated, and is logged. |

A removed domain keeps the salts of its copies, since its blocks may still be in the index. At first it kept them for good, and a
tenant that was removed at a second site could never be copied there again. They go when another domain asks for one, if an exact
count finds no block left.

## Erasing

Deleted bytes lay in three places:

- in containers with under 1% of garbage, which even `gc` leaves alone;
- beyond the end of a container, where a batch was never acknowledged;
- in the write-ahead log of a disk that is never idle for a second. Removing a file only tells a replay to skip its edits.

`gc --erase` rewrites the first two kinds, and has each disk flush its log. It is not the default, since one dead block costs the
copy of a whole container.
