//! All of the simulator's tests but for those in `terms`. They share a program, since each one links a whole grid.

mod admission;
mod ailments;
mod bases;
mod budget;
mod checkpoints;
mod collection;
mod crowds;
mod disk_time;
mod disks;
mod full;
mod handover;
mod homes;
mod hostile;
mod known_issues;
mod large;
mod levels;
mod limits;
mod locks;
mod lookups;
mod malformed;
mod nights;
mod overload;
mod postponing;
mod probes;
mod random_runs;
mod releases;
mod rescues;
mod restores;
mod rewrites;
mod room;
mod scatter;
mod settings;
mod shortages;
mod sidelines;
mod silence;
mod stalls;
mod status;
mod stragglers;
mod sweeps;
mod syncs;
mod tokens;
mod trails;
mod wide;

/// A run takes an eighth less time than with glibc's, and is the same run (journal 3570).
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Cargo does not look for tests here, so a file that the list above lacks would never run.
#[test]
fn every_file_of_tests_is_in_a_program() {
    for entry in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests")).unwrap() {
        let path = entry.unwrap().path();
        let name = path.file_stem().unwrap().to_str().unwrap();
        let is_module = include_str!("main.rs").contains(&format!("mod {name};"));
        let is_rust = path.is_dir() || path.extension().is_some_and(|it| it == "rs");
        assert!(is_module || !is_rust || ["main", "terms"].contains(&name), "tests/main.rs lacks `mod {name};`");
    }
}
