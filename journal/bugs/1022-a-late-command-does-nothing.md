# 1022. A late command does nothing, and an acknowledged one stays

This ends [891](891-late-setting-undoes-a-later-one.md) and [721](721-power-cut-undoes-a-setting.md).

**The problem.** `gridvault` sent settings with a ticket, but the API also took them bare, so a copy that a link delivered
late undid a later one. `drain` and `forget` had no ticket at all: a late `forget` could give up a node that had come back and
was restarting. And all four returned once nodes had the map in memory, or after 2 s in any case.

**The cure.** A gateway takes the four only inside `set`. The bare variants stay in the type, since the audit log holds them.

- A ticket used to be spent when a setting changed. It is now spent when it is shown, because a `forget` that was refused
  would otherwise pass later, when the node happens to be down.
- It lasts a minute, because the first copy may never arrive, and then nothing spends it.
- A report says which map the node has *saved*, in place of a flag that said less. A setting returns once four nodes have
  saved it. 721 feared that `forget` must work while nothing can be saved. Since [1020](1020-a-grid-never-goes-back-in-time.md)
  it is of use only if seven disks work. Nodes whose disks have all failed are not waited for.

**Not chosen.** A version of the map as the ticket: the map changes by itself, so a command could starve during a repair.
The same wait for `gc`: that must work while no disk has room.

**What it costs.** A program that sends these commands through the API must fetch a ticket. Commands that are given at the same
moment take turns, by retrying.
