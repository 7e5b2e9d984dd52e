# Status accuracy, repair estimates and gateway discovery

*2027-01-05*

## `unavailable` after one death

On 5139007, a grid of 16 was polled under writes while one node at a time was killed and started again. Of 7,919 polls
over 12 kills, 2 said `unavailable`. Both showed no lost block, 8 fragments, and 3 slots that had not caught up.

My first guess was the unconfirmed last batch, which makes some peers' files shorter than others. The state already
allows for that. The figures told the real cause. A leader surveys its peers as soon as nine have joined its term, and
listed those nine as one more way in which containers are spread. That survey stands until the chores that follow from
it are done, long after the other three have joined. If one of the nine died meanwhile, the status counted eight. The
same entry made it say that no node may be lost, when three could be.

| Option | |
|---|---|
| Survey again when the term opens | Shortens the window and leaves it open. It also interrupts repair. |
| Ask twice before saying `unavailable` | Hides it. The margin and the metrics stay wrong. |
| **Keep the log apart from the containers** | An owner that has not joined yet still has the log, unless the map shows it as behind. |

The coordinator's decisions (R10, and when to move slots) still count only the peers that have joined: there, caution
costs nothing. In the simulator, with three nodes dying and returning under writes, the old code failed at the 32nd
seed, and the new passed 600. My first version kept the log as a second list of holders, which took an
average probe from under 1,000 bytes to 1,054; a report now names only the slots that have not joined. On the real
grid, with smaller backups, none of 12,687 polls over 23 kills said `unavailable`.

## The estimate of repair

It divided the missing bytes by the budget, whether or not anything was being copied. Only the coordinator knows how
long a stand-in has waited.

| Option | |
|---|---|
| A time in each slot of the map | Changes the stored format, and compares two machines' clocks. |
| A gateway asks the coordinator | Fine for a status. Failing writes need the same news, and thousands fail at once. |
| **A few bytes in each probe** | The longest wait that is left, and how many nodes are down if that stops the grid. |

With several nodes away, the longest wait stands for all, so the estimate may be too long for a moment when one of them
is about to get its slots back. An obstacle is named only when waiting cannot remove it. For room, that means that an
owner cannot hold what it lacks and that no other disk could take its slot.

## Three gateways

A client did learn the other gateways, but only once it had reached one.

| Option | |
|---|---|
| Remember them in a file on the client | Nothing for a restore onto a new machine, and one more file to go stale. |
| Refuse a configuration with under four | A load balancer, or a name with many addresses, is one entry. |
| **Write the grid's gateways into new configurations, and warn of few** | Works with nothing but the file. |

A name's addresses were tried one after another under a single timeout, and only as far as TCP. So the first one that
was silent or frozen hid the rest. They are now raced, as far as the gateway's first answer. The S3 endpoint made new
clients for each token, which knew only the configured gateways; they now share what any of them has learnt.

## When `status` gives up

A short timeout would fail on a saturated grid, where a roll call may take ten seconds. So it gives up early only when
every gateway that it knows has failed to answer a greeting.

## A test that depended on speed

The test of a full grid took one refused `put` to mean that the grid was full and would stay so. In 20 runs on few or
crowded cores, as few as 24 of its 31 guesses then met a full supernode; the run with none was not reproduced. It now
fills until some guess does. It also took `Unavailable` for an answer, as did every test that calls the block API
directly. Those calls are now repeated.
