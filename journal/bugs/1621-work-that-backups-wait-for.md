# 1621. Work that backups wait for has no budget

[1363](1363-a-commit-waited-for-the-whole-repair.md) and [1404](../1404-writes-wait-for-a-checkpoint-that-cannot-begin.md) were one bug: clients
waited for work that was throttled for their sake. So was seed 92103506 at 128ae735. Replayed there, it sets the budget to 1 KiB/s, loses
nodes, and then refuses every write for a checkpoint.

**The cure** is one more urgency, `Awaited`, which is free and has its own queue. A step that is waiting for the budget is begun again
once it becomes awaited. A higher price class would not do: on a low enough budget any price is a hang.

- An overdue checkpoint is awaited, and so are fetching and checking the one before it. Each peer sees that by its own log. The 16 writes that
  could pass a stall are gone, and so is the rule that repairs wait for a checkpoint.
- So is every fill of a container with an unconfirmed block, until the term's first reexamination.
- A fill of an ended term gives up its wait, since it holds the file's lock. Running tasks are left to linger once the term opens, and once the
  reexamination is done.

**What failed.** Surveying the moment that the term opened caught tasks halfway, and two scenarios then saw too low a margin. Tasks now
get 300 ms to finish, and a new file is noted as verified before it appears. When two other scenarios broke, I guessed at the pause after the
survey of an unopened term. Ending that pause did not help them. They had relied on a new grid settling before its first round.

**Cost.** A client that writes much metadata makes checkpoints run beyond the budget, in proportion to what it writes.
