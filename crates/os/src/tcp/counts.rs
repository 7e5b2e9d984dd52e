//! An experiment: counts of calls by kind and of writes by lane, put into the file that `XCOUNT` names.

use std::{
    sync::{
        Once,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

/// 0 to 127 are calls by kind, 128 is writes, 129 connections opened, and 130 connections that failed.
static COUNTS: [AtomicU64; 256] = [const { AtomicU64::new(0) }; 256];

pub fn count(what: usize) {
    static DUMP: Once = Once::new();
    DUMP.call_once(|| {
        let Ok(path) = std::env::var("XCOUNT") else { return };
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(Duration::from_millis(250));
                let counts = COUNTS.iter().map(|count| count.load(Relaxed)).enumerate().filter(|(_, n)| *n > 0);
                let text: String = counts.map(|(what, n)| format!("{what} {n}\n")).collect();
                drop(std::fs::write(format!("{path}.new"), text).and_then(|()| std::fs::rename(format!("{path}.new"), &path)));
            }
        });
    });
    COUNTS[what % 256].fetch_add(1, Relaxed);
}
