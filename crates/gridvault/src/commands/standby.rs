//! A configuration with a standby: a backup turns to it by itself, and a read of the newest version [asks both](super::newest).
//!
//! Nothing is remembered from one command to the next. Each tries the first site first, and so returns to it by itself.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use anyhow::{Context, anyhow};
use gridvault_api::{Error, rfc3339};
use gridvault_client::{Client, Naming, Options};
use tokio::time::timeout;

use super::{
    console::note,
    rerun::Rerun,
    target::{DomainArg, Scope},
};
use crate::connect::GridArgs;

/// For how long no gateway of the first site must have answered.
const SILENCE: Duration = Duration::from_secs(60);
/// The same for either site, before any other command gives up and names the flag that chooses one.
pub const BRIEF_SILENCE: Duration = Duration::from_secs(30);
/// A restore must not wait long for a remark, nor a job for the report of its failure.
const ASIDE_TIMEOUT: Duration = Duration::from_secs(10);

fn impatient(client: &Client, silence: Duration) -> Client {
    client.with_options(Options { unreachable_timeout: silence, ..client.options() })
}

/// Whether the grid was given up for not answering, or for having too few nodes to. One that is full or busy has answered.
pub fn is_silence(error: &anyhow::Error) -> bool {
    use gridvault_client::Error::{InDoubt, TimedOut};
    error.chain().any(|cause| {
        let of_grid = match cause.downcast_ref() {
            Some(gridvault_directory::Error::Grid(cause)) => Some(cause),
            _ => cause.downcast_ref(),
        };
        matches!(of_grid, Some(TimedOut(Error::Unavailable(_)) | InDoubt(Error::Unavailable(_))))
    })
}

/// Runs `store` as the backup of `job`, and once more at the standby if the first site falls silent. A heal has no job, and
/// stays at its site, since it names a version by its number.
pub async fn back_up(
    grid: &GridArgs,
    domain: &DomainArg,
    job: Option<Naming>,
    store: impl AsyncFn(Scope, &Rerun) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (mut scope, mut rerun) = (domain.connect_to_back_up(grid, job.as_ref()).await?, Rerun::new(grid.in_job));
    let Some(job) = job else { return store(scope, &rerun).await };
    let Some(standby) = scope.at_standby(grid)? else {
        return scope.client.clone().reporting(&job, store(scope, &rerun)).await;
    };
    rerun.is_possible = true;
    let client = impatient(&scope.client, SILENCE);
    (scope.client, scope.unconfined) = (client.clone(), client.clone());
    let at_home = async {
        // No input is touched before the site takes writes, so even a pipe or a command can go to the standby.
        client.grid_info().await?;
        client.until_writable(&job).await?;
        store(domain.enter(grid, scope).await?, &rerun).await
    };
    // Silence is no failure of the job yet, so it is not reported as one.
    let at_home =
        async { at_home.await.map(|()| None).or_else(|it| if is_silence(&it) { Ok(Some(it)) } else { Err(it) }) };
    let Some(silence) = client.reporting(&job, at_home).await? else { return Ok(()) };
    let at_standby = async {
        if let Err(why) = rerun.prepare().await {
            return Err(
                silence.context(format!("the first site is silent, and the backup cannot turn to the standby: {why}"))
            );
        }
        note(format_args!("warning: turning to the standby, since the first site is silent: {silence:#}"));
        store(standby.clone(), &Rerun::new(grid.in_job)).await.context("at the standby")
    };
    standby.client.reporting(&job, at_standby).await
}

/// Tells the standby of a job's failure that the first site cannot hear of.
pub async fn report_if_unheard(grid: &GridArgs, scope: &Scope, job: &Naming, failure: &anyhow::Error) {
    let Ok(Some(standby)) = scope.at_standby(grid) else { return };
    if !matches!(timeout(ASIDE_TIMEOUT, impatient(&scope.client, Duration::ZERO).grid_info()).await, Ok(Ok(_))) {
        let _ = standby.client.reporting(job, async { Err::<(), _>(failure) }).await;
    }
}

/// Begins a command that does not turn. At the standby it says how far behind that may be.
pub async fn greet(scope: &Scope) -> anyhow::Result<()> {
    let Some(other) = &scope.config.standby else { return Ok(()) };
    if !scope.config.is_at_standby {
        let silence = if scope.keeps_to_its_site { Duration::MAX } else { BRIEF_SILENCE };
        return Ok(impatient(&scope.client, silence).grid_info().await.map(drop)?);
    }
    let domain = scope.client.grid_info().await.context("at the standby")?.domain;
    let last_sync = async {
        let (sites, now_ms) = futures::try_join!(scope.client.sites(), scope.client.any_time_ms())?;
        let synced_ms = other.token.stated_grid().and_then(|home| sites.synced_ms(false).get(&(domain, home)).copied());
        anyhow::Ok(synced_ms.map(|time_ms| (time_ms, Duration::from_secs(now_ms.saturating_sub(time_ms) / 1000))))
    };
    match timeout(ASIDE_TIMEOUT, last_sync).await.unwrap_or_else(|_| Err(anyhow!("it has not answered"))) {
        Ok(Some((time_ms, age))) => note(format_args!(
            "This is the standby. Its last complete sync began {} ago, at {}. It may lack what the first site has taken since.",
            humantime::format_duration(age),
            rfc3339(time_ms)
        )),
        Ok(None) => note("warning: this is the standby, and it knows of no complete sync, so it may lack any version"),
        Err(why) => note(format_args!(
            "warning: this is the standby, and it may lack any version, since it cannot tell of its last sync: {why}"
        )),
    }
    Ok(())
}

/// Names the flag in the error of a read for which the first site was silent.
pub fn advise(grid: &GridArgs, error: anyhow::Error) -> anyhow::Error {
    match grid.has_unused_standby.load(Relaxed) && is_silence(&error) {
        true => error
            .context("the first site is silent; --standby reads from the other, which may lack the newest versions"),
        false => error,
    }
}
