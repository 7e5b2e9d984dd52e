//! `gridvault job`: runs the backup that a file describes, with scripts before and after it.
//!
//! The backup is a process of its own. So however it ends, it holds nothing open when the last script runs, and its failure
//! is reported.

mod backup;
#[cfg(target_os = "linux")]
mod claim;
pub mod inputs;
#[cfg(any(windows, test))]
mod lines;
#[cfg(target_os = "linux")]
pub mod offspring;
#[cfg_attr(windows, path = "windows.rs")]
mod steps;

use std::{
    ffi::OsString,
    fs::File,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, anyhow, bail, ensure};
use clap::Parser;
use gridvault_client::Naming;
use gridvault_tls::read_small;
use serde::Deserialize;
use tokio::time::sleep;

#[cfg(target_os = "linux")]
use self::claim::Claim;
#[cfg(windows)]
use self::steps::Claim;
use self::{
    backup::back_up,
    steps::{Stop, check_script, first_script, last_script},
};
use super::target::DomainArg;
use crate::{Cli, connect::GridArgs, units::Span};

#[derive(clap::Args)]
pub struct Args {
    /// A TOML file with `run`, and perhaps `before`, `after`, `stop_after`, `random_delay` and `rerun`
    file: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Job {
    run: Vec<String>,
    before: Option<String>,
    after: Option<String>,
    stop_after: Option<Span>,
    random_delay: Option<Span>,
    /// As `put --rerun`.
    #[serde(default)]
    rerun: bool,
}

/// What a job's `run` says.
struct Backup {
    line: Vec<OsString>,
    grid: GridArgs,
    naming: Naming,
    domain: DomainArg,
}

pub async fn run(grid: &GridArgs, args: Args) -> anyhow::Result<()> {
    let unusable = || format!("cannot use the job {}", args.file.display());
    let file = File::open(&args.file).with_context(unusable)?;
    let bytes = read_small(&file).with_context(unusable)?;
    let (text, _, is_garbled) = encoding_rs::UTF_8.decode(&bytes);
    // TOML keeps a carriage return in a string of several lines, and to bash that is a letter.
    let text = text.replace("\r\n", "\n");
    let parsed = if is_garbled { Err(anyhow!("it is not saved as UTF-8")) } else { Job::parse(&text, &args.file) };
    let (job, Backup { line, grid, naming, domain }) = match parsed.with_context(unusable) {
        Ok(parsed) => parsed,
        Err(mistake) => return report_mistake(grid, &text, mistake).await,
    };
    let claim = Claim::new(file, &args.file).with_context(unusable)?;
    let scope = domain.connect_to_back_up(&grid, Some(&naming)).await?;
    sleep(job.random_delay.map_or(Duration::ZERO, |longest| longest.duration().mul_f64(rand::random()))).await;
    let inputs = inputs::text(&scope.config, scope.client.secret().map(|secret| &**secret))?;
    let outcome = scope.client.reporting(&naming, job.run(&line, inputs, &claim)).await;
    if let Err(failure) = &outcome {
        super::standby::report_if_unheard(&grid, &scope, &naming, failure).await;
    }
    outcome
}

/// Fails with `mistake`, and tells the grid of it if the file names a key all the same.
async fn report_mistake(grid: &GridArgs, text: &str, mistake: anyhow::Error) -> anyhow::Result<()> {
    let (table, _) = toml::de::DeTable::parse_recoverable(text);
    let naming = || {
        let run = table.get_ref().get("run")?.get_ref().as_array()?;
        let words = Vec::from_iter(run.iter().map(|word| word.get_ref().as_str().unwrap_or_default().to_owned()));
        let name = |name: &str| fill_in(name).ok().filter(|name| !name.contains(char::REPLACEMENT_CHARACTER));
        let series = match series_among(&words) {
            Some((_, series)) => Some(name(series)?.parse().ok()?),
            None => None,
        };
        Some(Naming { key: name(words.get(1)?)?.parse().ok()?, series })
    };
    if let Some(naming) = naming()
        && let Ok(client) = grid.client()
    {
        // The mistake may quote a line that has a password.
        let failure = Err::<(), _>("its job's file has a mistake; its client's log says which");
        let _ = client.reporting(&naming, async { failure }).await;
    }
    Err(mistake)
}

/// The value of `--series`, and the place of the word that ends with it.
fn series_among(run: &[String]) -> Option<(usize, &str)> {
    run.iter().take_while(|word| *word != "--").enumerate().find_map(|(place, word)| match word.as_str() {
        "--series" => Some((place + 1, run.get(place + 1)?.as_str())),
        word => Some((place, word.strip_prefix("--series=")?)),
    })
}

/// Fills in a key, or the name of a series.
fn fill_in(key: &str) -> anyhow::Result<String> {
    ensure!(!key.starts_with('-'), "in `run`, options come after the key");
    let key = key.replace("{host}", &gridvault_os::host_name()?);
    ensure!(
        !key.contains(['{', '}', '$', '`']),
        "no shell reads the key or the series, and only {{host}} is filled in: {key}"
    );
    Ok(key)
}

impl Job {
    fn parse(text: &str, file: &Path) -> anyhow::Result<(Self, Backup)> {
        const QUOTES: &str = "a backslash between double quotes begins an escape; write a path between single quotes";
        let job: Self = match toml::from_str(text) {
            Err(mistake) if cfg!(windows) && text.contains('\\') => bail!("{mistake}Note that {QUOTES}"),
            job => job?,
        };
        ensure!(!cfg!(windows) || !job.run.iter().any(|word| word.contains(char::is_control)), QUOTES);
        job.before.iter().chain(&job.after).try_for_each(|script| check_script(script))?;
        let line = job.command_line(file)?;
        let Cli { command, grid, .. } = Cli::try_parse_from(&line)?;
        let (naming, domain) = match command {
            crate::Command::Client(super::Command::Backup(backup)) => {
                (backup.version.naming(&backup.key), backup.domain)
            }
            crate::Command::Client(super::Command::Put(put)) if put.reads_stdin() => {
                bail!("a job has no stdin, so `put` needs a file, or \"--\" and a command")
            }
            crate::Command::Client(super::Command::Put(put)) => (put.version.naming(&put.key), put.domain),
            _ => bail!("`run` must begin with \"backup\" or \"put\", and then the key"),
        };
        Ok((job, Backup { line, grid, naming, domain }))
    }

    /// That of this process, with the backup in the place of `job FILE`. So options such as `--secret` are passed on.
    fn command_line(&self, file: &Path) -> anyhow::Result<Vec<OsString>> {
        let mut line = Vec::from_iter(std::env::args_os());
        for own in [file, "job".as_ref()] {
            line.iter().rposition(|word| word == own).map(|place| line.remove(place));
        }
        line.retain(|word| word != "--");
        let [verb, key, ..] = &self.run[..] else { bail!("`run` needs at least a command and a key") };
        ensure!(!verb.starts_with('-'), "in `run`, options come after the key");
        let mut run = self.run.clone();
        run[1] = fill_in(key)?;
        if let Some((place, series)) = series_among(&self.run) {
            run[place].truncate(self.run[place].len() - series.len());
            run[place] += &fill_in(series)?;
        }
        run.splice(2..2, self.rerun.then(|| "--rerun".into()));
        line.extend(run.into_iter().map(OsString::from));
        Ok(line)
    }

    async fn run(&self, line: &[OsString], inputs: String, claim: &Claim) -> anyhow::Result<()> {
        let mut stop = Stop::new(self.stop_after)?;
        let outcome = async {
            first_script(self.before.as_deref(), claim, &mut stop)
                .await
                .context("`before` has failed, so nothing is stored")?;
            back_up(line, inputs, &mut stop).await
        };
        let outcome = outcome.await;
        let cleaned_up = last_script(self.after.as_deref(), claim, &mut stop).await;
        match (outcome, cleaned_up) {
            (Ok(()), cleaned_up) => cleaned_up.context("the backup is stored, but `after` has failed"),
            (Err(first), Err(second)) => Err(first.context(format!("`after` has failed ({second}), and before that"))),
            (Err(first), Ok(())) => Err(first),
        }
    }
}
