//! R26: an operator who rolls machines forward and back at any moment, even once the upgrade is finished.

use std::time::Duration;

use futures::future::join;
use gridvault_api::{AdminCommand, Level};
use tokio::time::{sleep, timeout};

use super::Nemesis;
use crate::{Check, user::User};

const FINISH: AdminCommand = AdminCommand::RaiseLevel { level: Level::NEWEST };

impl Nemesis {
    /// Rolls some machines either way, again and again. Most runs also try to finish, from some moment on.
    pub async fn upgrade_within(&self, time: Duration) {
        let dice = self.dice();
        let rolling = async {
            loop {
                let is_new = dice.chance(if self.grid.releases.lock().is_finishing { 0.5 } else { 0.7 });
                self.roll(dice.several(dice.scale(1..=12) as usize, self.grid.machines()), is_new).await;
                sleep(dice.millis(1_000..=12_000)).await;
            }
        };
        let finishing = async {
            sleep(time.mul_f64(dice.within(0.0..0.7))).await;
            if dice.chance(0.75) {
                self.finish_upgrade().await;
            }
        };
        join(self.spent.run_until_cancelled(rolling), finishing).await;
    }

    /// Rolls all machines forward, and then keeps trying to finish, whatever has been rolled back meanwhile.
    async fn finish_upgrade(&self) {
        self.grid.releases.lock().is_finishing = true;
        let finishing = async {
            loop {
                self.roll(self.grid.machines(), true).await;
                if let Ok(Ok(_)) = timeout(Duration::from_secs(5), self.operator.client.execute(FINISH)).await {
                    return self.grid.world.mark("an upgrade that is finished among faults");
                }
                sleep(self.dice().millis(64..=2_000)).await;
            }
        };
        self.calm.run_until_cancelled(finishing).await;
    }

    async fn roll(&self, machines: Vec<String>, is_new: bool) {
        let gap_ms = self.dice().scale(1..=1_000);
        for name in machines {
            if self.spent.is_cancelled() {
                return;
            }
            self.grid.install_release(&name, is_new);
            sleep(self.dice().millis(1..=gap_ms)).await;
        }
    }
}

/// After the random run, a grid whose upgrade nobody has tried to finish stays mixed, or goes back. Any other goes forward.
pub async fn end_upgrade(user: &User) -> Check {
    let grid = &user.grid;
    let is_finishing = grid.releases.lock().is_finishing;
    if is_finishing || grid.world.dice.chance(0.5) {
        grid.machines().iter().for_each(|name| grid.install_release(name, is_finishing));
        grid.calm();
    }
    user.wait_until_settled().await.map(drop)
}
