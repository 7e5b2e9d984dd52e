# 1950. A round ended before an abandoned supernode's first batch was durable

Seed 41080638 failed the simulator's oracle: an epoch ended, and no disk had the round's result for a supernode that had been
abandoned 220 ms before.

My first guess was that the old life's leader had answered, which would have counted lost roots. It had not. A new life begins with
`StartOver`, which gives the empty supernode a complete result for its epoch. A leader applies its first batch before the peers have it,
so that reads need not wait. `conclude` saw that result, took it for a durable one, and answered.

Nothing could be lost by it, since the supernode is empty and no kill follows that epoch. But the coordinator relies on "every
supernode has a durable result", and the oracle is right to check it.

| Option | |
|---|---|
| Excuse a new life in the oracle | Weakens a check, and leaves a special case in the rule |
| Conclude only in an open term | A read-only term that has long had its result would hold up the round |
| **Refuse while a chain with no history is not open** | Costs one retry of 50 ms. The seed passes. |
