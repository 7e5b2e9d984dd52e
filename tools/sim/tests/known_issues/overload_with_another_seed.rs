//! Two of the overload tests, with other seeds. Any change to a busy grid's messages acts like a new seed, and about one seed in
//! three misses a target, so this goes on until one does.

use gridvault_sim::{Hardware, SimGrid};

use crate::overload::machines::{LATE_FAULT_AFTER, Machines, freeze};

#[test]
#[ignore = "a known issue"]
fn a_node_that_falls_silent_among_large_writes_adds_little() {
    for seed in 2..=13 {
        let machines = Machines::new(seed, module_path!(), Hardware::HARD_DISK);
        machines.a_failure_adds_little_at_any_load("frozen late", LATE_FAULT_AFTER, freeze);
        machines.a_failure_adds_little_at_any_load("cut off late", LATE_FAULT_AFTER, SimGrid::isolate);
    }
}
