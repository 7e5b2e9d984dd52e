# False `unavailable` status under overload

*2027-01-04*

> **Partly overturned.** A gateway that hears half of the nodes or fewer now refuses `Status`, an option that is
> rejected here ([056](056-false-data-loss-reports.md)).

## The problem

`status` gave each node a second, and took all that had not answered for dead. So it said `unavailable` of a saturated
grid that was only late, and whenever the gateway that was asked was itself cut off. That is the one word on which an
operator may do something drastic. A leader did the same with former holders, after 2 s, and then reported lost blocks.

## Options

1. *A fourth value, "unknown".* Scripts rely on the three.
2. *Take the coordinator's last reports.* They may be 8 s old, and would call a grid healthy after a node had frozen.
3. *Have a gateway that reaches few nodes refuse to answer.* After a real disaster `status` would then hang until its
   timeout.
4. *Find out.* Chosen (d273cf2), and the only one built.

## What it does

- For nodes that it has not heard in a second, the gateway asks the coordinator. That answers only with reports from
  probes sent **after** the question came, or once it has found the node down. So nothing older than the call makes a
  grid healthy.
- Without a coordinator, it waits three times as long as the slowest answer so far.
- It says `unavailable` only after the silent nodes have had 3 s, stretched like every other wait, up to 10 s.
- A gateway that reaches half of the nodes or fewer cannot tell a disaster from its own cable. The client then asks
  eight others, and believes the one that reaches most.
- A leader asks again, for up to 20 s, those formers that still answer pings, before it calls a block lost.

Of the five stories in `sim/tests/status.rs`, four fail on the code before. The fifth checks that frozen nodes still
make a grid unavailable.

## What it costs, and what is left

A status that is truly `unavailable` because of frozen nodes takes 3 s instead of 1. Refused connections cost no wait. A
node's own web page, a blind coordinator's metrics, and a program that calls one gateway itself still show that
process's view.
