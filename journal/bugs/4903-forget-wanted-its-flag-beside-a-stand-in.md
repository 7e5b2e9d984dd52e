# 4903. `node forget` wanted its flag though nothing was lost

Found by the simulator's random runs (2 of 9,000 seeds). It is the bug of note 4381.

Each disk had to have all of its slot by itself, and a stand-in lacks the older containers. The owner's log now judges its previous owners' files
too. The cure that 4381 proposes cannot work, since a sidelined disk keeps no log. The scenarios of 70957b93 show it, and that the flag is still needed if the other disk is dead or rotten.
