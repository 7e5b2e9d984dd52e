//! Scenarios that show the README's known issues, and so are expected to fail. `scripts/check/known-issues` runs them.

mod lost_blocks_stop_a_split;
mod one_bad_block_stops_repair;
mod rewrites_crowd_each_other_out;
mod spare_node_is_barred;
