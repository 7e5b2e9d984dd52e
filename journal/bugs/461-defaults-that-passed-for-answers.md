# Defaults that passed for answers

*2027-01-05*

**How it showed.** By reading `verify`, `inspect`, `status`, `node` and the monitoring port, and the code that computes
their answers. 112 lines there drop an error, or go on without a value that is absent. Most choose the cautious answer, or
their error is reported elsewhere. The cases below gave a yes or a no that nobody knew to be true.

| What | Said | Now |
|---|---|---|
| `status` and the metrics, with no word from a leader | That its supernode has 0 bytes, and no lost blocks | `Not known`, and `unreported_supernodes` |
| The page, likewise | "Every backup can be read", and "no backups yet" | That it is not known |
| `node preview`, likewise | That the slots are empty, and so fit | Waits, and exits with 75 |
| `node forget`, if the status after it failed or was partial | Nothing of unconfirmed blocks | To keep the disks |
| `node drain` of a node that had been given up | That it is drained | Exits with 1, unless the grid is healthy |
| `node roll`, of a node that its first status missed | "All have been restarted" | Chooses once the grid is whole, and names those left out |
| `inspect`, with no log of a supernode | That some block lacks a fragment | That it could not tell, and `uncounted_supernodes` |
| A coordinator's `/readyz`, before its registry's first answer | Ready | Not ready |

**Tests.** `a_supernode_whose_leader_has_not_reported_is_not_taken_for_empty`, `figures_that_leave_supernodes_out_say_so`,
`a_status_that_is_missing_or_partial_rules_no_unconfirmed_blocks_out`,
`a_node_that_was_given_up_is_not_called_drained_while_its_data_is_missed`,
`a_rolling_restart_names_the_nodes_that_it_has_left_out`, `without_logs_it_cannot_tell_what_is_lost` and
`a_coordinator_is_not_ready_before_its_registry_has_answered`. The page's new words have no test.

**Cost.** One more field each in the status and in `inspect`'s count. There is no preview while a supernode has no leader.
