//! The clients' cache, and its faults. All users share one, so each also meets the files of the others.

use std::{collections::BTreeMap, sync::Arc};

use gridvault_client::{Cache, MemoryCache};
use parking_lot::Mutex;

use crate::world::World;

#[derive(Default)]
pub struct Caches {
    cache: MemoryCache,
    /// The files as they were at some earlier time.
    old: Mutex<BTreeMap<String, Vec<u8>>>,
}

impl Caches {
    /// The cache for one backup. It may have been lost, rolled back, mixed up or damaged since the last.
    pub fn for_a_backup(&self, world: &World) -> Arc<dyn Cache> {
        self.cache.with_files(|files| {
            let dice = &world.dice;
            if files.is_empty() {
                return;
            }
            let other = dice.pick(files.values()).cloned().unwrap_or_default();
            match dice.within(0..12) {
                0 => std::mem::swap(files, &mut self.old.lock()),
                fault => {
                    let Some(file) = dice.pick(files.values_mut().filter(|file| !file.is_empty())) else { return };
                    let place = dice.within(0..file.len());
                    match fault {
                        1 => file[place] ^= 1 << dice.within(0..8),
                        2 => file.truncate(place),
                        3 => *file = other,
                        4 => drop(file.splice(place.., other.into_iter().skip(place))),
                        _ => {}
                    }
                }
            }
        });
        Arc::new(self.cache.clone())
    }
}
