# 1942. What an administrator met, with only the manual

## Lost blocks that only orphans need

After an abandonment and the removal of every broken version, `verify` said that every backup is whole. `status` stayed
`unavailable`, and said that `verify` names the backups affected. The lost blocks were orphans, which are kept for 30 days.

| Option | Verdict |
|---|---|
| Leave orphans out of the count of lost blocks | Not built. Reference counts are as old as the last round, and a backup since then may have built on an orphan. The grid could then be called healthy with a broken backup, and there was no time to prove otherwise. |
| Free lost orphans at once | No. They are kept for the day when disks turn up. |
| Name the cause and `gc --free-orphans` in `status`, on the page, and at the end of `verify` | Chosen. The cost is that the status, and its alert, stay until somebody runs that. |

## A quota that a failed backup has filled

A `put` of 700 MiB into a quota of 600 MiB failed, and so did each small one after it. The first guess was that the
unfinished backup is never given up. It is, at the next epoch, and its blocks go as those of any deleted backup do. A test
with epochs of 3 s shows it. At four hours an epoch that takes about a day, while the refusal said to delete backups. It
names the real cause and the wait instead. To give the root up at once would save only the first of those epochs.

## Small files and large numbers

- Four readers had limits of their own, and those of configurations and credentials had none. One reader serves all, with 1 MiB.
- The parser of sizes saturates, so `99999999999TiB` became 16 EiB. That number is refused.
- `slots_per_node` and `postpone_at_most` were clamped silently. A refusal could keep a coordinator down after an upgrade, so it logs the value that it uses.

## A job's error, twice

The job copied its backup's messages, and then printed the last one as its own. To hold that line back would lose it when a
program that the backup has started keeps the pipe open. So the job leaves out its own, unless it has more to say.
