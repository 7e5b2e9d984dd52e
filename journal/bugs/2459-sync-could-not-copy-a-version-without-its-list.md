# 2459. Sync could not copy a version without its list

**Who found it.** A reading of the code ([1902](1902-a-full-grid-with-lost-blocks-grows.md)), and then an independent
test on real processes.

**How it showed.** A version had lost a list of its leaves. It restored and was called whole, but every sync failed on
it, and so followed no deletion.

**The cause.** The target takes no pointer block without its children (R1), and a list is one.

| Option | Why, or why not |
|---|---|
| Store the pointer block without its list | A gateway signs receipts for all children of a stored block (R21). The next backup could then point at the absent list, and an unknown child stops all collection (R18). |
| Let rounds pass over absent lists | Nothing proves that an address is a list's. A count that was skipped would later be taken from a real block at that address. |
| Record the list as lost from the start | The same lack of proof, and a supernode with a lost block deletes no container that is in use (R20). The first site's damage would spread to the second. |
| Copy a tree without the list | It has another top, which the seal does not cover. |
| **Make the list again from its leaves** | Chosen. The target checks its hash as it does any block's. |

Only the last was built. The others were rejected by reading the code of receipts and rounds.

**The fix.** If the source cannot read a list, `sync` reads the leaves beside it, and makes it anew. For a plain version
with deltas that takes nothing.

At first a secret that could not be opened failed the sync. An independent test showed that this stopped every
unattended sync whose environment names one with a passphrase. It now goes on without.

**What is left.** A sealed list is encrypted, and holds keyed hashes. So `sync` needs the tenant's `--secret` for that
one run, or a new backup must have healed the list. It says so.

**The test.** `sync_makes_a_lost_list_again_and_needs_the_secret_only_for_a_sealed_one`.
