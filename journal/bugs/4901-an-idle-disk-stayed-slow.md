# 4901. An idle disk stayed slow for good

Found by the simulator's random runs (seed 710000593 at 1870718e), and shown on real processes by a drain that never ended.

Only a sidelined disk forgot its commit times. A slow disk without slots was given none, so no new time replaced the old. Any slow disk now
forgets them after 32 idle seconds. The scenario of bccb60a5 shows it.
