//! All the fuzz targets, in one program. `scripts/check/fuzz` builds and runs it.
//!
//! A finding is a panic, an arithmetic overflow, a task that spins, an input that takes too long, an allocation out of
//! all proportion, or a failed assertion of the target's own.

#![no_main]

mod allocator;
mod canned;
mod grid;
mod input;
mod targets;

// Private to the crates that they belong to, so they are compiled here a second time.
#[allow(dead_code)]
#[path = "../../../crates/grpc/src/backlog.rs"]
mod backlog;
#[path = "../../../crates/grpc/src/header_table.rs"]
mod header_table;
#[allow(dead_code)]
#[path = "../../../crates/gridvault/src/daemon/options.rs"]
mod options;
#[allow(dead_code)]
#[path = "../../../crates/os/src/tcp"]
mod tcp {
    pub mod frame;
    pub mod lanes;
}
#[allow(dead_code)]
#[path = "../../../crates/gridvault/src/commands/hook.rs"]
mod hook;
#[path = "../../../crates/gridvault/src/moment.rs"]
mod moment;
#[path = "../../../crates/mount/src/names.rs"]
mod names;
#[allow(dead_code)]
#[path = "../../../crates/gridvault/src/units.rs"]
mod units;
/// What those expect of the program.
mod commands {
    /// One whose clocks change at midnight, and that has skipped a day.
    pub fn local_zone() -> Result<jiff::tz::TimeZone, jiff::Error> {
        jiff::tz::TimeZone::get("Pacific/Apia")
    }

    pub mod console {
        pub fn note(_: impl std::fmt::Display) {}
    }
}

use std::{env, fs, path::Path, sync::LazyLock};

use libfuzzer_sys::{fuzz_mutator, fuzz_target, fuzzer_mutate};
use targets::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("FUZZ_TARGET").unwrap_or_default();
    TARGETS.iter().find(|target| target.name == name).unwrap_or_else(|| {
        TARGETS.iter().for_each(|target| println!("{}", target.name));
        std::process::exit(if name.is_empty() { 0 } else { 2 })
    })
});

fn write_seeds() {
    LazyLock::force(&TARGET);
    // Off by default, since it writes a first corpus in place of fuzzing. `scripts/check/fuzz` sets it before a run
    // (journal 021). The gain was not measured.
    if let Some(folder) = env::var_os("FUZZ_WRITE_SEEDS") {
        for (number, seed) in (TARGET.seeds)().into_iter().enumerate() {
            fs::write(Path::new(&folder).join(format!("seed-{number}")), seed).unwrap();
        }
        std::process::exit(0);
    }
}

fuzz_target!(init: write_seeds(), |input: &[u8]| (TARGET.run)(input));

// Flipping bytes seldom makes a large number out of a small one without spoiling all that follows it.
fuzz_mutator!(|data: &mut [u8], size: usize, max_size: usize, seed: u32| {
    let [coin, extreme, place @ ..] = xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes()).to_le_bytes();
    let mut bytes = data[..size].to_vec();
    input::set_number(&mut bytes, place.iter().fold(0, |sum, byte| sum << 8 | usize::from(*byte)), extreme);
    if coin % 2 == 0 || !TARGET.has_varints() || bytes.len() > max_size {
        return fuzzer_mutate(data, size, max_size);
    }
    data[..bytes.len()].copy_from_slice(&bytes);
    bytes.len()
});
