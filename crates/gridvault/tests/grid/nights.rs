//! The main job: nights of backups go in, and come out again.

use std::io::{self, Read, Write};

use gridvault_api::Health;
use gridvault_bench::Recipe;

use crate::harness::{Backup, Grid, MIB, data, recipe, rot};

#[test]
fn three_nights_of_64_clients_restore_after_a_crash_and_with_three_nodes_dead() {
    let grid = Grid::up("--nodes 16");
    grid.run("bench night --seed 1 --clients 64 --size 256MiB --nights 3 --keep 3").succeeds();
    let all_restore = || drop(grid.run("bench check --seed 1 --expect 192").succeeds());
    all_restore();

    grid.kill_all();
    grid.up_again();
    all_restore();

    for (supernode, slots) in [(0, 0..3), (5, 4..7), (10, 9..12)] {
        grid.settle();
        let victims = &grid.peers(supernode)[slots];
        grid.kill(victims);
        all_restore();
        grid.start(victims);
    }
}

#[test]
fn a_clean_restart_keeps_every_backup() {
    let grid = Grid::up("");
    let backups = grid.back_up_several("monday", 0);
    grid.local("down").succeeds();
    assert!(grid.processes().iter().all(|process| process.pid.is_none()));
    grid.up_again();
    grid.assert_restores(&backups);
    assert_eq!(grid.back_up("again", backups[0].recipe).summary["new_bytes"], 0);
    grid.settle();
    assert_eq!(grid.status().health, Health::Healthy);
}

fn count(backup: &Backup, field: &str) -> u64 {
    backup.summary[field].as_u64().unwrap()
}

#[test]
fn a_later_night_sends_and_stores_only_about_what_changed() {
    let grid = Grid::up("");
    let monday = grid.back_up("db", recipe(0, 128 * MIB));
    let after_monday = grid.status().compressed_bytes;
    assert!(count(&monday, "new_bytes") >= 128 * MIB && after_monday > 50 * MIB);

    // 5% is new, and the leaves at both ends of each run change with it.
    let tuesday = grid.back_up("db", Recipe { night: 1, ..monday.recipe });
    assert!((4 * MIB..10 * MIB).contains(&count(&tuesday, "new_bytes")), "{tuesday:?}");
    assert!(count(&tuesday, "sent_bytes") < count(&monday, "sent_bytes") / 10, "{tuesday:?}");
    assert!(grid.status().compressed_bytes < after_monday + after_monday / 10);

    // This moves every byte.
    let shifted = grid.command("put db --json").feed(b"a new first line".chain(tuesday.recipe.stream())).json();
    assert!(shifted["sent_bytes"].as_u64().unwrap() < MIB / 2, "{shifted}");
    grid.assert_restores(&[monday, tuesday]);
}

#[test]
fn clients_share_blocks_even_when_they_write_them_at_once() {
    // Under grouped placement, the second client stores again the bundle in which the shared part ends.
    clients_share_blocks("exact", 8 * MIB, 7 * MIB);
    clients_share_blocks("grouped", 32 * MIB, 19 * MIB);
}

fn clients_share_blocks(placement: &str, shared: u64, saved: u64) {
    let grid = Grid::up(&format!("--placement {placement}"));
    let first = grid.back_up("first", Recipe { image: true, ..recipe(0, 8 * shared) });
    let second = grid.back_up("second", Recipe { image: true, ..recipe(1, 8 * shared) });
    assert!(count(&second, "new_bytes") < count(&first, "new_bytes") - saved, "{second:?}");

    let before = grid.status().compressed_bytes;
    std::thread::scope(|scope| {
        for client in 0..8 {
            let grid = &grid;
            scope.spawn(move || grid.assert_restores(&[grid.back_up(&format!("twin/{client}"), recipe(2, 16 * MIB))]));
        }
    });
    assert!(grid.status().compressed_bytes < before + 10 * MIB);
}

#[test]
fn empty_streams_and_streams_of_one_repeated_byte_work() {
    let grid = Grid::up("");
    for (byte, length) in [(0, 0), (7, 1), (0, 300 * MIB + 1), (0xff, 65_536), (b'a', 20 * MIB)] {
        let stored = grid.command("put same --allow-empty --json").feed(io::repeat(byte).take(length)).json();
        assert_eq!(stored["bytes"], length);
        assert!(grid.run("get same").succeeds().stdout == vec![byte; length as usize]);
        grid.run("verify same").succeeds();
    }
    assert!(grid.status().compressed_bytes < MIB);
}

#[test]
fn a_flipped_bit_never_reaches_a_reader() {
    let grid = Grid::up("");
    let backups = grid.back_up_several("ledger", 0);
    // A restart first, so that what is read comes from the disks.
    grid.kill_all();
    grid.up_again();
    grid.settle();
    let nodes = grid.peers(0);
    nodes[..3].iter().for_each(|node| rot(&grid.folder_of(node), 1000, 1009));
    grid.assert_restores(&backups);

    // Now that is more than the code can mend.
    nodes[3..].iter().for_each(|node| rot(&grid.folder_of(node), 1000, 1009));
    let mut refused = 0;
    for backup in &backups[..3] {
        let (outcome, expected) = (grid.run(&format!("get {} --timeout 3s", backup.key)), data(backup.recipe));
        assert!(expected.starts_with(&outcome.stdout), "{} came back wrong", backup.key);
        match outcome.code {
            Some(0) => assert_eq!(outcome.stdout.len(), expected.len()),
            Some(1 | 75) => refused += 1,
            code => panic!("exit code {code:?}: {}", outcome.stderr),
        }
    }
    assert!(refused > 0, "the rot did not reach what was read");
}

/// 512 MiB that are all new, and then the same 32 MiB over and over, each time after a different number.
fn ten_gigabytes() -> impl Read + Send {
    let mut stream: Box<dyn Read + Send> = Box::new(io::empty());
    for round in 0..290u64 {
        stream = Box::new(io::Cursor::new(round.to_le_bytes()).chain(recipe(1, 32 * MIB).stream()).chain(stream));
    }
    recipe(0, 512 * MIB).stream().chain(stream).take(10_000_000_000)
}

/// Takes only what `expected` gives.
struct Compare<R> {
    expected: R,
    matched_bytes: u64,
}

impl<R: Read> Write for Compare<R> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut expected = vec![0; bytes.len()];
        self.expected.read_exact(&mut expected)?;
        assert!(expected == bytes, "a wrong byte soon after {}", self.matched_bytes);
        self.matched_bytes += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn ten_gigabytes_go_in_and_out_with_the_client_under_128_mib() {
    let grid = Grid::up("");
    let put = grid.command("put large").feed(ten_gigabytes()).succeeds();
    let mut compare = Compare { expected: ten_gigabytes(), matched_bytes: 0 };
    let get = grid.command("get large").pipe(io::empty(), &mut compare).succeeds();
    assert_eq!(compare.matched_bytes, 10_000_000_000);
    let peaks = [put.peak_memory_bytes, get.peak_memory_bytes];
    assert!(peaks.iter().all(|peak| (1..128 * MIB).contains(peak)), "{peaks:?}");
}
