# 1303. Full disks with lost blocks still stay full

A second look at what [543](bugs/543-lost-blocks-stop-rebalancing.md) left open. Nothing was changed.

Three minutes after 12 nodes have joined the full grid of its test, each supernode has moved 4 to 8 slots. The old disks are as
full as before, at 750 to 970 kB, and the new ones hold 290 to 420 kB.

| Idea | Why it would not do |
|---|---|
| Move every slot off the full disks, and delete nothing | The new disks would then hold all that the old ones do, and be full too. |
| Let a superseded owner delete the containers that have no damaged block and no garbage, in which no lost block can ever have lain | It is safe, but the test spoils every container, and on a real grid most have some garbage. |

What would work is to delete a superseded owner's file once the new owner has verified all that it has. That gives up R20
for the fragments of blocks that have been rewritten, which only the recovery tool can use. The way out that costs no such
risk stays: delete the broken versions, and run `gc`.
