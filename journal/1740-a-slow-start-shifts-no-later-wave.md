# 1740. A slow start shifts no later wave

## The problem

`growth::supernodes_split_as_they_grow_even_while_nodes_die` failed twice in CI: the same 128 MiB under another key
had 5 to 7 MB of new bytes. Resuming was suspected, but 6abab656 does the same if the first put's source gives 23 MiB/s.

A timer cuts batches and the first wave short, and each such cut moved the end of every later wave. A faster put's waves
then ended inside the stored bundles. It missed the first part of each bundle whose head lay in its next wave.

## The change

After a batch or wave that time has cut short, the next ends where that one would have. A slow source of new data thus
adds cuts, and moves none. A put in which no timer fires is unchanged.

Holding a wave's unfound end back for the next wave would also help data that has shifted. It needs room in the window,
and was not tried.

## Figures

A slow put of 128 MiB, then a fast one under an unrelated key: 1.7 to 3.2 MB new in 4 of 4 runs before, and 0 in 12 of 12 after.
Grouped placement still finds bundles by probes, so it does not promise 0.
