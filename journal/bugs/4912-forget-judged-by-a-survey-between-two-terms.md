# 4912. `node forget` judged by a survey from between two terms

Found by the simulator's random runs: seed 313 at d1f13372. Four nodes with 8+4 data were destroyed, and given up one after another. The second `forget` let terms end,
and the third one's device check asked the holders just then. They had nothing to show for a term that was ending. The check took its full 2 s, so the command's 1.5 s of retries were over, and it was refused.

A self-survey that has failed now counts only if its supernode has the same term, as open as it was, when the check ends. Otherwise the command is asked to come again.

The first try still let one such stale failure stand, of a supernode that needed no self-survey any more. With the second, and nothing else changed, the seed passes.
No scenario has this race yet.
