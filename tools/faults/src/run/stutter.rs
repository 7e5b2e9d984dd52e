//! No coordinator stays active for as long as a repair or a scrub has to wait. Both must take place all the same.

use std::{thread::sleep, time::Duration};

use anyhow::Result;
use gridvault_api::{Health, Status};
use rand::prelude::*;

use super::{
    grid::Role,
    injuries::{Injury, Kind, names},
    nemesis::Nemesis,
};
use crate::{
    faults::{NO_WRITES, VIOLATION},
    record::{SECOND, now},
};

const SCRUB_OFTEN: &str = "--scrub-every 15s";
/// Less than `--rebuild-after`.
const ACTIVE_FOR: Duration = Duration::from_secs(5);
const ETCD_STALLS_FOR: Duration = Duration::from_secs(2);
const YEAR_SECONDS: i64 = 365 * 86400;

impl Nemesis<'_> {
    pub fn stutter(&mut self) -> Result<bool> {
        let victims = self.grid.all(Role::Node).sample(&mut self.dice, 1).copied().collect();
        let death = Injury { kind: Kind::Stutter, victims };
        let what = format!("stutter {}", names(self.grid, &death.victims));
        let start = self.announce(&what);
        self.grid.further_settings = SCRUB_OFTEN;
        let is_over = match self.date_a_scrub_in_the_future()? {
            Some(pass) => {
                death.inflict(self.grid, &mut self.dice)?;
                self.stutter_until(|status| status.health == Health::Healthy && status.scrubbed > pass)?
            }
            None => false,
        };
        if !is_over {
            self.note(start, format!("{VIOLATION} changes of coordinator have put off a repair or a scrub"))?;
        }
        self.grid.further_settings = "";
        self.restart_coordinators(0)?;
        death.heal(self.grid)?;
        self.note(start, format!("{what} {NO_WRITES}"))?;
        Ok(is_over && self.wait_until_healthy()?)
    }

    /// Returns the last pass that may have begun by the wrong clocks.
    fn date_a_scrub_in_the_future(&mut self) -> Result<Option<u64>> {
        let before = std::cell::OnceCell::new();
        let is_known = |status: &Status| status.unreported_supernodes == 0 && before.set(status.scrubbed).is_ok();
        self.wait_until("surveyed", is_known)?;
        let Some(pass) = before.get().map(|pass| pass + 1) else { return Ok(None) };
        self.restart_coordinators(YEAR_SECONDS)?;
        Ok(self.wait_until("scrubbed", |status| status.scrubbed >= pass)?.then_some(pass + 1))
    }

    fn stutter_until(&mut self, is_over: impl Fn(&Status) -> bool) -> Result<bool> {
        let stall = Injury { kind: Kind::Freeze, victims: self.grid.all(Role::Etcd) };
        let end = now() + self.options.settle_seconds * SECOND;
        while now() < end {
            self.restart_coordinators(0)?;
            sleep(ACTIVE_FOR);
            if self.status().as_ref().is_some_and(&is_over) {
                return Ok(true);
            }
            stall.inflict(self.grid, &mut self.dice)?;
            sleep(ETCD_STALLS_FOR);
            stall.heal(self.grid)?;
        }
        Ok(false)
    }

    fn restart_coordinators(&mut self, seconds_ahead: i64) -> Result<()> {
        self.note_crashes()?;
        let restart = Injury { kind: Kind::Kill, victims: self.grid.all(Role::Coordinator) };
        restart.inflict(self.grid, &mut self.dice)?;
        restart.victims.iter().try_for_each(|&victim| self.grid.set_clock(victim, seconds_ahead))?;
        restart.heal(self.grid)
    }
}
