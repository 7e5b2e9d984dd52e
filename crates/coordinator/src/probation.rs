//! Flap damping: a disk that has recently failed or been slow is given no slots for a while, which doubles each time.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridvault_protocol::map::{Holder, Mount};
use tokio::time::Instant;

/// After a restart. Each offence under the same mount doubles it.
const PROBATION: Duration = Duration::from_secs(1);
const MAX_OFFENCES: u32 = 6;
/// Straggling counts for at least so many.
const STRAGGLING_OFFENCES: u32 = 5;
/// Offences are forgiven after this long without another.
const FORGIVEN_AFTER: Duration = Duration::from_secs(120);

#[derive(Clone, Default)]
pub struct Probation(BTreeMap<Holder, Record>);

#[derive(Clone)]
struct Record {
    mount: Mount,
    offences: u32,
    ends: Instant,
}

impl Probation {
    /// Notes a disk that is up, perhaps in a node that has `returned` from being down. Says if it has a new mount.
    pub fn see(&mut self, holder: Holder, mount: Mount, returned: bool) -> bool {
        let (now, before) = (Instant::now(), self.0.get(&holder).map(|record| record.mount));
        let remounted = before.is_some_and(|before| before != mount);
        if before != Some(mount) {
            self.0.insert(holder, Record { mount, offences: 0, ends: if remounted { now + PROBATION } else { now } });
        } else if returned {
            // It was frozen or cut off, which is likelier to happen again than a restart is.
            self.offend(holder);
        }
        remounted
    }

    pub fn offend(&mut self, holder: Holder) {
        let Some(record) = self.0.get_mut(&holder) else { return };
        let now = Instant::now();
        if now > record.ends + FORGIVEN_AFTER {
            record.offences = 0;
        }
        // One stall is reported by all of a disk's supernodes, and is one offence.
        if now >= record.ends {
            record.offences = (record.offences + 1).min(MAX_OFFENCES);
        }
        record.ends = now + PROBATION * (1 << record.offences);
    }

    /// A slow disk stays slow for longer than a frozen one stays frozen, and each trial of it holds up every backup.
    pub fn straggled(&mut self, holder: Holder) {
        self.offend(holder);
        let Some(record) = self.0.get_mut(&holder) else { return };
        record.offences = record.offences.max(STRAGGLING_OFFENCES);
        record.ends = Instant::now() + PROBATION * (1 << record.offences);
    }

    /// Those that are on probation now.
    pub fn disks(&self) -> BTreeSet<Holder> {
        let now = Instant::now();
        self.0.iter().filter(|(_, record)| now < record.ends).map(|(holder, _)| *holder).collect()
    }
}
