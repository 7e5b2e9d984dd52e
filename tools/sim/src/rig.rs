//! The single-threaded tokio runtime, with a paused clock, in which a simulated grid runs.

use std::{sync::Arc, time::Duration};

use gridvault_block::Salt;
use tokio::runtime::{Builder, RngSeed, Runtime};
use tracing::{Dispatch, level_filters::LevelFilter};

use crate::{
    Check,
    grid::{Grid, Shape, within},
    user::HEALING_TIME,
    world::{Recorder, World},
};

pub struct Rig {
    pub grid: Arc<Grid>,
    runtime: Runtime,
    recorder: Dispatch,
}

impl Rig {
    /// Returns once the grid has its first map.
    pub fn new(seed: u64, shape: Shape, log: LevelFilter) -> Self {
        let runtime = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
            .build()
            .expect("a runtime without sockets or threads needs nothing that could be refused");
        let world = runtime.block_on(async { World::new(seed) });
        let recorder = Dispatch::new(Recorder { world: world.clone(), log });
        let rig =
            Self { grid: runtime.block_on(async { Grid::start(&world, shape, Salt::default()) }), runtime, recorder };
        rig.run(within(HEALING_TIME, "forming the grid", rig.grid.form())).expect("a grid without faults forms");
        rig
    }

    /// Lets time pass until `script` ends or a check fails anywhere.
    pub fn run<T>(&self, script: impl Future<Output = Check<T>>) -> Check<T> {
        let script = async {
            let value = script.await.map_err(|reason| self.grid.world.fail(reason));
            // A failure in this same instant must be seen first.
            tokio::task::yield_now().await;
            match value {
                Ok(value) => value,
                Err(()) => std::future::pending().await,
            }
        };
        tracing::dispatcher::with_default(&self.recorder, || {
            self.runtime.block_on(async {
                tokio::select! {
                    biased;
                    reason = self.grid.world.failure() => Err(reason),
                    value = script => Ok(value),
                }
            })
        })
    }

    /// Ends a grid that runs on this rig's clock.
    pub fn dismantle(&self, grid: &Grid) {
        let _clock = self.runtime.enter();
        grid.dismantle();
        grid.world.wires.unplug();
    }

    /// The virtual time that has passed, and the hash of all that has happened.
    pub fn progress(&self) -> (Duration, u64) {
        let _clock = self.runtime.enter();
        (self.grid.world.now(), self.grid.world.trace_hash())
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.dismantle(&self.grid);
    }
}
