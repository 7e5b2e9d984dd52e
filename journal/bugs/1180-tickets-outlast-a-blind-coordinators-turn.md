# 1180. A ticket outlasted its coordinator's turn

**How it showed.** Random run 497 gave up on a `node forget`: "another command has used the ticket". There was no other command.

**Cause.** Ten of 26 nodes were down, so both coordinators were blind, and handed each other the lease every 3.3 s. A ticket
([1022](1022-a-late-command-does-nothing.md)) is in one coordinator's memory. Each of a command's two calls waits 2 s for the clocks of dead
peers, and a `forget` is retried for 1.5 s more before it is refused. So most tickets, and most refusals, met a change of
coordinators, in the very outage for which `forget` exists.

| Option | Verdict |
|---|---|
| Keep the ticket in the registry | A write for each command, and a refusal would still be lost in the change. |
| Read no clocks for the first call | The 3.5 s from the ticket to a refusal would stay. |
| Keep the lease while any command waits | An operator who retries could keep a cut-off coordinator active for ever. |
| **Leave out the first offer after giving out a ticket** | Chosen. The turn is then 13 s. |

**Test.** `commands_are_answered_while_most_nodes_are_silent` in `tools/sim/tests/settings.rs` fails without the cure. My first
version passed without it, since it had only one coordinator.

**Cost.** If a coordinator is cut off and is asked for a ticket just then, a better connected one takes over 10 s later.
