# Rounds are pulled level by level, and have no attempts

**The problem.** The first design pushes numbered messages within numbered attempts, makes splits wait for a running
attempt, and adds a replay so that a new leader need not restart the round. That is three mechanisms, and a message that
is applied twice or never is a wrong count.

**Chosen.** A round is a list of levels. In each, a supernode applies the sum of what was sent to its blocks in the level
before, and works out what it sends. It keeps that until the epoch ends, and receivers pull it.

**Why R18 still holds.** A block sends in the level in which its count first leaves zero, or reaches it. That depends
only on its frozen tally and on the sums that it received in earlier levels. By induction on the levels, what is sent to
each address in each level is a function of frozen state alone: not of who leads, nor of how addresses are divided, as
long as nobody takes a shortcut for its own blocks. So:

- Pulling twice gives the same list, and a level is applied whole or not at all. No message needs a number.
- Two coordinators can only ask for the same levels. No attempt needs a number.
- A new leader replays its part from the others' lists, and the children of a split replay their parent's. Neither waits.
- Parts of a verdict from different leaders hold the same absolute values, and simply add up.

Root changes under different keys are not netted against each other, since a split may part those keys.

**Less is stored than the first design lists.** The kill list follows from the tallies at the advance, and whether a root
is counted follows from the epochs in which it came and went. So a verdict is tallies only, and a retired root is
dropped at once.

**The price:** each level is one pull for every pair of a sender and a supernode, even when the list is empty. With 1,000
supernodes and some ten levels that is up to 10 million small calls a round, about 40,000 for each of 240 nodes.
