# 1021. Only a command forms a grid

This ends [360](360-second-grid-answers-for-the-first.md), and the client that kept to the wrong grid.

**The problem.** A coordinator with an empty registry formed a grid of whichever new nodes it heard. After a lost registry
that could be a second, empty grid. The first administrator's token was made before any grid and fitted both, so `get`
exited 3. Three patches guessed which grid was meant: a memory of nodes that had had a map, an alarm when nine nodes of two
grids met, and a note in each user's home folder. None helped a new machine.

**Options.**

| Option | Verdict |
|---|---|
| Put the grid's id, or `form = true`, into `coordinator.toml` | The file outlives the registry, so two grids would get one id. |
| A command that writes the registry itself, as `rebuild` does | It does not hear the nodes, which call the coordinators, and a folder's registry is locked. |
| **A command that asks a running coordinator** | Chosen. One that stands by can do it too, so the operator need not find the active one. |

**The cure.** `coordinator form` waits for `form_at` nodes, and writes a token that names the grid. Such a grid lists a
reserved serial number as revoked, and then serves no nameless token but the authority's. No format changes, and an older grid
serves its tokens as before. The three guesses are gone. The command can be repeated: it never replaces a token, and forms
nothing while its `--out` file has one, so a script that runs it at every boot cannot make a second grid. `local up` notes in
`grid.json` that it has formed its grid.

**A wrong guess.** At first the active coordinator treated the first map like any that it finds, and began a new generation.
That is sound, and is what happens if another coordinator has formed the grid. But every grid's second term was then number
1,000,000,000, and eight scenarios count on the first generation. So the process that has made the first map carries on as
its author.

**What it costs.** One more command in the set-up, and `authority create` writes a configuration without a token.
