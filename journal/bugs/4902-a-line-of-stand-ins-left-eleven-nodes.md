# 4902. A line of stand-ins left twelve fragments on eleven nodes

Found by a steered search of the simulator (3 of 1,140 seeds), and shown on real processes: with three nodes down, no backup could be read.

The cure of bug 870 looked one step ahead. If A stood in for X, and B for A, and B had yet to pass on its own slot, X was dropped. The survey's
`superseded` knew nothing of R12 either. One function now follows the whole line, for both. The scenarios of 50e65579 show it.
