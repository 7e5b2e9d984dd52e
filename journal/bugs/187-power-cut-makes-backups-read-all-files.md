# After a power cut, backups of directories read all files

*2027-01-05*

**How it showed.** A power cut left unconfirmed blocks of one client. From then on every `gridvault backup` of every
client read all its unchanged files again, until those blocks were collected.

**Cause.** Unchanged files are reused as whole subtrees. No pointer block is a hit while a block may be lost (R10), and
the client took that for an expired receipt, and began again without reusing anything.

**Fix.** The client descends into such a subtree (`client/put/descent.rs`): it reads the pointer blocks, queries the
leaves, and writes the pointer blocks again with their receipts. If a leaf is missing, the backup still reads all files,
which heals it.

**Test.** `r10_stored_subtrees_are_taken_over_while_no_pointer_block_is_a_hit_unless_a_leaf_is_lost`, in
`crates/client/tests/backups/main.rs`.

**Cost.** None while pointer blocks are hits. Otherwise about 130 bytes are sent for each unchanged leaf, where its data
used to be read and hashed. Not measured.
