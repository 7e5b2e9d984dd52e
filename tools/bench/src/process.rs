//! What the bench's own process uses.

use std::{fs, time::Duration};

use nix::time::{ClockId, clock_gettime};

pub fn cpu() -> Duration {
    read(ClockId::CLOCK_PROCESS_CPUTIME_ID)
}

/// Adds the CPU time of `work` to `spent`. Time in which the thread was not running does not count.
pub fn timed<T>(spent: &mut Duration, work: impl FnOnce() -> T) -> T {
    let before = read(ClockId::CLOCK_THREAD_CPUTIME_ID);
    let result = work();
    *spent += read(ClockId::CLOCK_THREAD_CPUTIME_ID).saturating_sub(before);
    result
}

fn read(clock: ClockId) -> Duration {
    clock_gettime(clock).map(Duration::from).unwrap_or_default()
}

/// Where the kernel does not allow it, a phase's peak includes those of the phases before.
pub fn reset_peak_memory() {
    let _ = fs::write("/proc/self/clear_refs", "5");
}
