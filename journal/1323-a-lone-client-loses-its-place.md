# 1323. A lone client lost its place at the cores

[158](bugs/158-overload-tests-fail-with-other-seeds.md) stays open. One of its causes is mended.

**How it showed.** A lone client beside a crowd may take half of the crowd's time, and took 0.51 under one schedule. In a trace, about two
in five of its writes did not count as very light at their leader, and so queued for the core behind the crowd's. A leader remembers about
16 writes, and a few that meet there by chance are over half of the mean.

| Very light is under | Worst share of the crowd's time, of 16 runs | Mean |
|---|--:|--:|
| Half of the mean, as before | 0.49 | 0.42 |
| Three quarters | 0.46 | 0.40 |
| The mean | 0.44 | 0.40 |

Those are seeds 7 to 14 on both kinds of hardware; the idea came from seeds 1 to 6. The middle row ran on a later commit. It was chosen,
since with the last about half of many equal tokens would go ahead of each other, and of small writes. That cost was not measured.
Forgiving each token its first 8 MiB lost: the worst of 12 runs was 0.51.

**Not mended.** Short of CPU at load 1, a late freeze kept its limit with 12 seeds of 12, by 0.1 to 3.5 s. In the worst, one commit took
4.9 s. In another, three supernodes had writes waiting for 11 s. The run without a fault itself varies from 16.0 to 18.5 s, so much of the 3 s
that a fault may add is spent on chance. On hard disks, a small backup after a late fault has missed by 0.04 and by 0.4 s with the tests' own
seed, and slow sources have missed their 90%. Those were not traced.

On hard disks the cores are not what a lone client waits for, and it took 0.51 there once more after this change, at 2f3bc589.
