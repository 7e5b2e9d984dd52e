"""The parts of `scripts/bench/night`.

`disks` runs beside the nodes and `clients` beside the sources. They share no file and no memory, and `clients` goes by
the wall clock, so each could have machines of its own.
"""
