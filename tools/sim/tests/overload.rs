//! A busy grid is not a broken one: clients that all start at once, on machines whose cores or disks run out.
//!
//! All times are virtual, and the same on any machine. `--nocapture` shows the figures.

pub mod machines;

use std::time::Duration;

use gridvault_sim::{Hardware, ProcessFault, Shape, SimGrid, Writers};
use machines::{FAULT_AFTER, LATE_FAULT_AFTER, Machines, READING_TIME, freeze, is_served, kill, slots_of};

/// The tests that hold on any hardware.
macro_rules! tests_on {
    ($hardware:expr) => {
        static MACHINES: Machines = Machines::new(1, module_path!(), $hardware);

        #[test]
        fn no_load_is_taken_for_a_failure() {
            MACHINES.no_load_is_taken_for_a_failure();
        }

        #[test]
        fn four_times_the_load_keeps_the_rate_and_quick_lookups() {
            MACHINES.four_times_the_load_keeps_the_rate_and_quick_lookups();
        }

        #[test]
        fn a_killed_node_adds_little_at_any_load() {
            MACHINES.a_failure_adds_little_at_any_load("killed", FAULT_AFTER, kill);
        }

        #[test]
        fn a_frozen_node_adds_little_at_any_load() {
            MACHINES.a_failure_adds_little_at_any_load("frozen", FAULT_AFTER, freeze);
        }

        #[test]
        fn a_node_that_is_cut_off_adds_little_at_any_load() {
            MACHINES.a_failure_adds_little_at_any_load("cut off", FAULT_AFTER, SimGrid::isolate);
        }

        #[test]
        fn a_large_token_does_not_starve_a_small_one() {
            MACHINES.a_large_token_does_not_starve_a_small_one();
        }

        #[test]
        fn a_node_that_is_killed_among_large_writes_adds_little() {
            MACHINES.a_failure_adds_little_at_any_load("killed late", LATE_FAULT_AFTER, kill);
        }

        #[test]
        fn a_node_that_is_cut_off_among_large_writes_adds_little() {
            MACHINES.a_failure_adds_little_at_any_load("cut off late", LATE_FAULT_AFTER, SimGrid::isolate);
        }

        #[test]
        fn four_times_the_load_keeps_the_rate_with_slow_sources() {
            let (best, measured) = (MACHINES.capacity().max(MACHINES.calm(1).bytes_per_second()), MACHINES.calm(2));
            assert!(measured.bytes_per_second() >= 0.9 * best, "{measured}");
        }
    };
}

mod short_of_cpu {
    use super::*;

    tests_on!(Hardware::SHORT_OF_CPU);

    #[test]
    fn a_node_that_freezes_among_large_writes_adds_little() {
        MACHINES.a_failure_adds_little_at_any_load("frozen late", LATE_FAULT_AFTER, freeze);
    }

    #[test]
    fn a_large_token_does_not_starve_a_small_one_with_another_seed() {
        Machines::new(104, module_path!(), Hardware::SHORT_OF_CPU).a_large_token_does_not_starve_a_small_one();
    }

    /// A tenth of this disk's speed is still more than the cores can use, so the disk may stay.
    #[test]
    fn a_disk_ten_times_slower_causes_no_flapping() {
        MACHINES.a_slow_disk_causes_no_flapping(4.0, READING_TIME);
    }
}

mod hard_disks {
    use super::*;

    tests_on!(Hardware::HARD_DISK);

    #[test]
    fn a_node_that_freezes_among_large_writes_adds_little() {
        MACHINES.a_failure_adds_little_at_any_load("frozen late", LATE_FAULT_AFTER, freeze);
    }

    /// Each disk serves some two hundred supernodes, and the killed node's terms all end at once.
    #[test]
    fn hundreds_of_supernodes_lose_a_node_under_192_writers() {
        let mut shape = Shape { nodes: 20, ..Shape::to_scale(Hardware::HARD_DISK) };
        shape.settings.slots_per_node = 212;
        let grid = SimGrid::new(1, shape);
        let running = grid.begin_load(&[Writers { count: 192, bytes_each: 128 << 10, reading_time: Duration::ZERO }]);
        grid.wait(FAULT_AFTER);
        let killed = &grid.peers()[..1];
        let (supernodes, its_slots) = (grid.map().supernodes.len(), slots_of(&grid, &killed[0]).len());
        grid.strike(killed, ProcessFault::Kill);
        let what = format!("{supernodes} supernodes, of which the killed node is a peer in {its_slots}");
        let measured = MACHINES.show(&what, grid.finish(running));
        assert!(is_served(&measured) && measured.terms_ended as usize <= its_slots, "{measured}");
    }

    #[test]
    fn a_disk_ten_times_slower_is_routed_around_once() {
        for (load, reading_time) in [(0.5, 8 * READING_TIME), (4.0, READING_TIME)] {
            assert_eq!(MACHINES.a_slow_disk_causes_no_flapping(load, reading_time), 0);
        }
    }
}
