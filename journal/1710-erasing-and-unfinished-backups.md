# 1710. Erasing frees unfinished backups

**Problem.** Store a key, let a second `put` of it fail after 64 MiB, delete the key, and run `gc --erase`. The command said that it had erased
all blocks that no version needs, and `ls` showed nothing. But 19 files still had text of the deleted version. The failed `put` had left an unfinished
root, which shared those blocks, and which `rm` does not free. We found this by reading the promises of the manual against the new code.

| Option | Why, or why not |
|---|---|
| A warning that names the unfinished backups | The command would still exit 0 with the data there. |
| `rm` frees the key's unfinished roots | It misses other keys, such as the next dated one, and versions that retention deletes. |
| **`gc --erase` first frees all unfinished roots** | Chosen. It gives up orphans for the same reason. |

**Cost.** Every interrupted backup of the grid starts again, in all domains. A backup that is running may write a new unfinished root meanwhile, and so keep
what it is still using. A program that sends `Erase` through the API must free these roots itself, as it must the orphans.

## Suspected in the same review

Both were real, and [1711](1711-two-gaps-between-the-parities.md) has their cures.

- A container may have 9+3 blocks before 8+4 ones, eight whole files, and a ninth that ends between the two kinds. Its survey then names only the eight. If the
  ninth disk dies too, attestations and `node forget` go by those eight until the next survey. That takes five faults, the last during a critical repair.
- Four peers may die while a batch that converts blocks to 9+3 is in flight, and their leader survive. If the domain is then set back to 8+4, nothing seems to be
  converting. So `node forget` would ask for no flag, although the next term may keep that batch.
