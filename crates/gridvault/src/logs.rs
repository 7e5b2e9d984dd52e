//! Logs go to stderr, one event a line, each with named fields. `GRIDVAULT_LOG` chooses the levels.

use std::io::{IsTerminal, stderr};

use tracing_subscriber::EnvFilter;

#[derive(clap::Args)]
#[command(next_help_heading = "Logging")]
pub struct LogArgs {
    /// How events are written to stderr
    // `json` is off by default, since people read the log; turn it on for a log collector. Nothing was measured, and
    // there is no journal entry.
    #[arg(long, global = true, env = "GRIDVAULT_LOG_FORMAT", default_value = "text", value_name = "FORMAT")]
    log_format: Format,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

impl LogArgs {
    pub fn init(&self, usual_level: &str) {
        // `GRIDVAULT_LOG=debug` is off by default, to keep the log short; set it to trace a fault. Nothing was
        // measured, and there is no journal entry.
        let logs = tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::try_from_env("GRIDVAULT_LOG").unwrap_or_else(|_| usual_level.into()))
            .with_writer(stderr)
            .with_ansi(stderr().is_terminal())
            .log_internal_errors(false);
        match self.log_format {
            Format::Json => logs.json().flatten_event(true).init(),
            // systemd's journal adds the time itself.
            #[cfg(target_os = "linux")]
            Format::Text if std::env::var("JOURNAL_STREAM").is_ok_and(|it| is_stderr(&it)) => {
                logs.without_time().init()
            }
            Format::Text => logs.init(),
        }
    }

    /// Whether the log is JSON. If so, even the final error must be logged as an event, or a log parser would fail on
    /// it.
    pub fn is_structured(&self) -> bool {
        self.log_format == Format::Json
    }
}

/// Whether `JOURNAL_STREAM`, a device and an inode, names our stderr. That it is set proves nothing, since child
/// processes inherit it.
#[cfg(target_os = "linux")]
fn is_stderr(stream: &str) -> bool {
    nix::sys::stat::fstat(stderr()).is_ok_and(|own| stream == format!("{}:{}", own.st_dev, own.st_ino))
}
