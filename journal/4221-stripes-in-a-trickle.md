# 4221. Stripes while backups trickle in

**Problem.** Striping waited for a minute without any backup ([3982](3982-stripes-at-idle-times.md)). A provider's node never has one.

| Option | Verdict |
|---|---|
| Always stripe, on the sixteenth of the arm that deferrable work gets | It costs 12 CPU s a GB in the midst of a night, and splits must then recode what they could have copied. |
| Go by the disk's gauge of its clients | On flash a backup at full speed hardly moves it, and would lose its cores. It also forgets within seconds, so any pause of a night would do. |
| Stripe what is a minute old | Another timer, and it strikes in the night too. |
| **A leaky bucket of the disk's commits** | Chosen. It drains at a tenth of a hard disk, counts a commit as a seek, and holds a minute. Striping begins whenever it is dry. |

The minute stays for one thing: closing the open container early. In a trickle that would make a container of every 4 MiB, which compaction
would merge and so rewrite again. There striping waits for 64 MiB of closed containers. So the newest container of each supernode stays loose.

A scenario backs up every other second, and sees its containers striped. What striping then costs those backups on hard disks was not measured.
It is deferrable work in the same budget as before.

Two random runs found a "needless file" on a settled grid, which had just begun to stripe. No status can promise that striping will not begin, so that check now waits up to a
minute, but only in a run where striping has begun since the collection.
