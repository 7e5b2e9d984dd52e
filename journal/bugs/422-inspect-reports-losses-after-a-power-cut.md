# `inspect` reported losses after a power cut

*2027-01-05*

**How it showed.** After a power cut on ext4, `inspect` found 2 of 6 roots, though all 6 backups restored.

**Cause.** It took from the journal only what lay beyond the end of a file that existed.

**Fix.** It lays the whole journal over the files in memory, with the code that a node uses on a full disk. That came with
[197](197-restores-stop-when-file-systems-fill.md). A journal that cannot be read is now a complaint, and was only logged.

**Test.** The scenario `a_power_cut_during_a_backup_leaves_no_loss_for_inspect_to_find`, which inspects what is durable
every 2 ms. It fails without the overlay.

**Cost.** What the journals have and the files lack is held in memory.
