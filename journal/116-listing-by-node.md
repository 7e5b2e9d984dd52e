# A listing asks nodes, not supernodes

*2027-01-05*

## The problem

Keys are spread by their hashes, so a page of a listing needs every supernode, and under R7 each leader asked its 12
peers to confirm its term. The simulator counted 26,624 calls for one page at 120 nodes and 2,048 supernodes, which
makes 213,000 at 16,384. Every `expire` paid that, and so did every S3 multipart completion, to find the parts to delete.

## Options

1. *Group only the leaders' calls by node.* That removes a thirteenth: the confirmations are the cost.
2. *Leases, so that a leader need not confirm.* A promise would then rest on clocks.
3. *An index partitioned by ranges of keys.* A page would ask one or two supernodes. But each root would be written to
   two supernodes atomically, and nothing else in the grid needs such a transaction.
4. *One call to each node, for its leaders' parts and its disks' confirmations together.* The gateway could then not
   merge a part until 8 other nodes had answered. It would have to keep all parts, or take one back after it had pushed
   other roots off the page.
5. *Two calls to each node: the confirmations first, and then the parts.* Chosen, and the only one built.

## Why R7 still holds

A leader used to read its state and then confirm. The order does not matter. If 9 peers are unfenced in a term at any
time after the client's call, no later term had begun at the call. So that term's leader has every root acknowledged
before the call, whenever it is asked, and its state never has a batch that a later term could void. Each leader checks
that it is in the very term that was confirmed.

A supernode that is not confirmed this way, or whose leader does not answer, is asked as before. That covers a gateway
with an old map, and one that reaches a leader but not its peers. The gateway stops waiting for confirmations once 9
peers of each supernode have agreed or 4 have not, so a frozen peer seldom delays it.

## What it gained

`gridvault-sim --seed 1 --nodes 120 --slots-per-node 200`, one page of 16 backups:

| | Calls | kB | Virtual time |
|---|---|---|---|
| Before (a636250) | 26,624 | 503 | 120 ms |
| After | 240 | 423 | 10 ms |

The bytes still grow with the supernodes, since the gateway names each slot.

## S3 completions

A completion has looked up each part that it joins, so it now deletes those and lists nothing. A part that was uploaded
and not chosen is then left for the hourly sweep. If the chosen numbers have a gap, such parts are likely, and it lists
as before.
