//! How the model is made small. A leaf has 256 bytes, and a lowest pointer block stands for 4 MiB as a real one does.
//!
//! So a backup makes as many calls and batches as a real one. The disk charges for the bytes that each file stands for.
//! Messages are not scaled back, so links and cores are ample.

use std::{num::NonZeroUsize, time::Duration};

use gridvault_client::{Chunking, Options};
use gridvault_protocol::{limits::Limits, map::Settings};

const LEAF_BYTES: usize = 256;

#[derive(Clone, Copy)]
pub struct Scale {
    pub fan_out: u64,
}

impl Scale {
    /// One byte of a stream stands for so many.
    pub fn data(self) -> u64 {
        (4 << 20) / (LEAF_BYTES as u64 * self.fan_out)
    }

    /// One leaf stands for so many, and so does one byte of a log or a checkpoint.
    fn metadata(self) -> u64 {
        64 / self.fan_out
    }

    /// One byte of the journal, which has both logs and fragments, stands for so many.
    fn journal(self) -> u64 {
        4 * self.metadata()
    }

    /// One byte of the file with this name stands for so many.
    pub fn of_file(self, name: &str) -> u64 {
        match name {
            _ if name.starts_with("journal") => self.journal(),
            // Real data compresses by half, and has less overhead.
            _ if name.contains("container") => self.data() * 2 / 5,
            _ => self.metadata(),
        }
    }

    /// As `night-apart` sets them for nodes of so many disks.
    pub fn settings(self, disks: usize) -> Settings {
        let usual = Settings::default();
        Settings {
            slots_per_node: 12 * disks as u32,
            rebuild_after: Duration::from_secs(30),
            budget_bytes_per_second: usual.budget_bytes_per_second * disks as u64 / self.journal(),
            container_bytes: usual.container_bytes / self.data() * 5 / 2,
            checkpoint_after_bytes: usual.checkpoint_after_bytes / self.metadata(),
            ..usual
        }
    }

    pub fn limits(self) -> Limits {
        let usual = Limits::default();
        Limits {
            piece_bytes: usual.piece_bytes / self.journal() as usize,
            segment_bytes: usual.segment_bytes / self.journal(),
            write_back_bytes: usual.write_back_bytes / self.of_file("container"),
            log_backlog_bytes: usual.log_backlog_bytes / self.metadata(),
            spill_after_bytes: usual.spill_after_bytes / self.metadata() as usize,
            hint_from_bytes: usual.hint_from_bytes / self.data(),
            own_roll_call_bytes: usual.own_roll_call_bytes / self.data(),
            walked_bytes_per_ms: usual.walked_bytes_per_ms / self.data(),
            bulk_root_from_bytes: usual.bulk_root_from_bytes / self.data(),
            ..usual
        }
    }

    pub fn options(self) -> Options {
        let usual = Options::default();
        Options {
            chunking: Chunking::new(LEAF_BYTES, self.fan_out as usize),
            window_bytes: usual.window_bytes / self.data() as usize,
            permit_bytes: NonZeroUsize::MIN,
            ..usual
        }
    }
}
