# 1404. Writes waited for a checkpoint that could not begin

In seed 703 a backup of 1,500 bytes took over 60 s. The budget was 1 KiB/s, the records of collection had taken a log past its limit, and three
nodes died. No checkpoint begins until every owner has the last one. The stand-ins fetched that at the budget's pace, and planned moves then
brought yet more new owners.

Once a log has been over its limit for 30 s, 16 items now pass, once until it is trimmed or the term ends. So the log stays bounded (R19).
This was the only cure tried, and it helps small backups alone. The real cure is probably to let a checkpoint go ahead without an owner that
is still fetching, or to plan no move while one is overdue.
