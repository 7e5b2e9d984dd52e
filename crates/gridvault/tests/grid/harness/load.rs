//! Clients that back up night after night while a test does its harm.

use std::{
    sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst},
    thread,
};

use gridvault_bench::Recipe;

use super::{Backup, Grid, MIB, recipe, wait_until};

const CLIENTS: usize = 6;

#[derive(Default)]
pub struct Load {
    nights_done: [AtomicU32; CLIENTS],
    over: AtomicBool,
}

impl Load {
    /// Waits until every client has both begun and finished a backup since the call.
    #[track_caller]
    pub fn goes_on(&self) {
        for nights_done in &self.nights_done {
            let goal = nights_done.load(SeqCst) + 2;
            wait_until("backups go on", || {
                assert!(!self.over.load(SeqCst), "a backup has failed");
                nights_done.load(SeqCst) >= goal
            });
        }
    }

    fn back_up_until_over(&self, grid: &Grid, client: usize) -> Vec<Backup> {
        let _end = EndOnDrop(self);
        let mut backups = Vec::new();
        while !self.over.load(SeqCst) {
            let night = self.nights_done[client].load(SeqCst);
            let recipe = Recipe { night, ..recipe(1000 + client as u64, (1 + client as u64) * MIB) };
            backups.push(grid.back_up(&format!("load/{client}"), recipe));
            self.nights_done[client].fetch_add(1, SeqCst);
        }
        backups
    }
}

/// So that a panic on any thread ends the others.
struct EndOnDrop<'a>(&'a Load);

impl Drop for EndOnDrop<'_> {
    fn drop(&mut self) {
        self.0.over.store(true, SeqCst);
    }
}

impl Grid {
    /// No backup may fail during `scenario`. Afterwards each must be there, exactly once, and restore.
    pub fn under_load(&self, scenario: impl FnOnce(&Load)) -> Vec<Backup> {
        let load = &Load::default();
        let by_client: Vec<_> = thread::scope(|scope| {
            let end = EndOnDrop(load);
            let clients: Vec<_> = (0..CLIENTS).map(|n| scope.spawn(move || load.back_up_until_over(self, n))).collect();
            load.goes_on();
            scenario(load);
            load.goes_on();
            drop(end);
            clients.into_iter().map(|client| client.join().unwrap()).collect()
        });
        let backups = by_client.concat();
        let listed = self.run("ls load/ --versions --json").json_lines();
        let listed: Vec<_> = listed.iter().map(|root| (root["key"].as_str(), root["version"].as_u64())).collect();
        assert_eq!(listed, backups.iter().map(|it| (Some(&*it.key), Some(it.version))).collect::<Vec<_>>());
        thread::scope(|scope| {
            for backups in &by_client {
                scope.spawn(|| self.assert_restores(backups));
            }
        });
        backups
    }
}
