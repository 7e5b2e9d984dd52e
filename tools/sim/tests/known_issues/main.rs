//! Scenarios that show the bugs of docs/known-issues.md, and so are expected to fail. `scripts/check/known-issues` runs them.

mod hung_disk_and_a_spare_on_probation;
mod late_setting_through_the_api;
mod leader_that_is_slow_only_to_read;
mod lost_blocks_keep_disks_full;
mod overload_with_another_seed;
mod power_cut_undoes_a_setting;
mod restarts_hold_up_the_mending_of_rot;
mod restores_at_a_lossy_gateway;
mod slow_grid_that_does_not_settle;
