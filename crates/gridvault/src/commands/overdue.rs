//! `gridvault overdue`: lists who has missed a backup, and what else has become of last night's jobs.

use std::time::Duration;

use anyhow::{Context, ensure};
use gridvault_api::{AdminCommand, Error, Flag, Group, Job, Run, rfc3339};
use gridvault_client::Client;
use serde_json::json;

use super::{
    console::{count, escaped, note, print, size, table},
    target::DomainArg,
};
use crate::connect::GridArgs;

#[derive(clap::Args)]
pub struct Args {
    /// Also list the jobs that have failed or are flagged, and exit 1 for those too, or if blocks may be lost
    // Off by default, since a job that fails once may well succeed in time. Turn it on for the morning check (journal 1560).
    #[arg(long)]
    problems: bool,
    /// List every job, and every client that has none
    // Off by default, since a fleet has thousands. Turn it on to see what is running or done (journal 1560).
    #[arg(long)]
    all: bool,
    /// Print one JSON object a line, with token, domain, key, last, overdue, state, failure, flag and more
    // Off by default, since people read the output; turn it on in scripts. Not measured, and no journal entry.
    #[arg(long)]
    json: bool,
    /// Say that a job has ended for good. It is listed again if it runs again. KEY is as this command shows it
    #[arg(long, num_args = 2, value_names = ["TOKEN", "KEY"], action = clap::ArgAction::Set)]
    #[arg(conflicts_with_all = ["problems", "all", "json"])]
    dismiss: Vec<String>,
    /// Accept that jobs may have been lost with an abandoned supernode. Check `--all` and `token list` first
    // Off by default, since a lost job that has stopped is never named again. Turn it on once each has been checked
    // (journal 3521).
    #[arg(long, conflicts_with_all = ["problems", "all", "json", "dismiss"])]
    dismiss_lost: bool,
    #[command(flatten)]
    domain: DomainArg,
}

pub async fn run(grid: &GridArgs, args: Args) -> anyhow::Result<()> {
    let scope = args.domain.connect(grid).await?;
    if args.dismiss_lost {
        scope.unconfined.execute(AdminCommand::DismissLostJobs).await.context("cannot dismiss the lost jobs")?;
        note("The jobs that are listed now count as all that there are");
        return Ok(());
    }
    let mut last_night = scope.unconfined.last_night().await.context("cannot list the jobs")?;
    last_night.jobs.retain(|job| scope.domain.is_none_or(|chosen| chosen == job.domain_number));
    if let [token, key] = &args.dismiss[..] {
        return dismiss(&scope.unconfined, last_night.jobs, token, key).await;
    }
    let is_a_problem = |job: &Job| job.overdue || args.problems && job.needs_attention();
    let listed = Vec::from_iter(last_night.jobs.iter().filter(|job| args.all || is_a_problem(job)));
    if !listed.is_empty() {
        let heading = ["TOKEN", "DOMAIN", "KEY", "LAST", "SIZE", "STATE"].map(String::from).to_vec();
        print(match args.json {
            true => Vec::from_iter(listed.iter().map(|job| object(job).to_string())).join("\n"),
            false => table(&Vec::from_iter([heading].into_iter().chain(listed.iter().map(|job| row(job)))), &[4]),
        })?;
    }
    note(Vec::from_iter(last_night.counts().map(|(group, jobs)| format!("{jobs} {}", group.name()))).join(", "));
    ensure!(
        !last_night.lacks_jobs,
        "it is unknown whether other jobs are overdue, since some that an abandoned supernode had have not arrived. If \
         that lasts for minutes with a coordinator, they are lost: check `gridvault overdue --all` and `gridvault token \
         list` against your own records, and then run `gridvault overdue --dismiss-lost`"
    );
    let others = Vec::from_iter(last_night.jobs.iter().filter_map(|job| job.other_site_ms));
    if let Some(&oldest_ms) = others.iter().min() {
        note(format_args!(
            "{} can also back up at another site. {}, so run this there too",
            count(others.len(), "job"),
            match oldest_ms {
                0 => "What some have done there is unknown until an administrator's sync brings it".into(),
                _ => format!("What they have done there is known up to {}", rfc3339(oldest_ms)),
            }
        ));
    }
    if last_night.jobs.iter().all(|job| job.every_seconds.is_none()) {
        note("No token is expected to back up, so none can be overdue; see `gridvault token set --expect-every`");
    }
    if scope.unconfined.grid_info().await?.loss_suspected {
        let warning =
            "some blocks may be lost, so backups that are done may not be whole; `gridvault verify` tells which";
        ensure!(!args.problems, warning);
        note(format_args!("warning: {warning}"));
    }
    let problems = listed.iter().filter(|job| is_a_problem(job)).count();
    ensure!(problems == 0, "{} to look into", count(problems, "job"));
    Ok(())
}

async fn dismiss(client: &Client, mut jobs: Vec<Job>, token: &str, key: &str) -> anyhow::Result<()> {
    jobs.retain(|job| job.token == token && job.key.as_ref().is_some_and(|own| own == key || escaped(own) == key));
    let unknown = format!("the token {token} has no job {key}; `gridvault overdue --all` lists the jobs");
    ensure!(!jobs.is_empty(), Error::NotFound(unknown));
    let is_in_one_domain = jobs.iter().all(|job| job.domain_number == jobs[0].domain_number);
    ensure!(is_in_one_domain, "the token {token} has that job in several domains; --domain chooses one");
    for Job { serial, domain_number: domain, key, last, run, .. } in jobs {
        let through_ms = last.map(|last| last.time_ms).max(run.map(|run| run.heard_ms)).unwrap_or(0);
        let key = key.unwrap_or_default().try_into()?;
        client.execute(AdminCommand::DismissJob { serial, domain, key, through_ms }).await?;
    }
    note(format_args!("{token} is not expected to back up {} any more", escaped(key)));
    Ok(())
}

fn object(job: &Job) -> serde_json::Value {
    let Job { token, domain, key, overdue, state, flag, last, run, .. } = job;
    json!({
        "token": token, "domain": domain, "key": key, "last": last.map(|last| rfc3339(last.time_ms)),
        "overdue": overdue, "expect_every_seconds": job.every_seconds, "state": state, "flag": flag,
        "version": last.map(|last| last.version), "bytes": last.map(|last| last.bytes),
        "began": run.as_ref().map(|run| rfc3339(run.began_ms)), "failure": run.as_ref().map(|run| &run.failure),
        "has_twin": job.other_site_ms.is_some(), "other_site_known": job.other_site_ms.filter(|ms| *ms > 0).map(rfc3339),
    })
}

fn row(job: &Job) -> Vec<String> {
    let every = humantime::format_duration(Duration::from_secs(job.every_seconds.unwrap_or(0)));
    let overdue = job.overdue.then(|| format!("overdue (expected every {every})"));
    let run = job.run.as_ref().map(|Run { heard_ms, failure, began_ms }| match failure {
        Some(why) => format!("failed at {}: {}", rfc3339(*heard_ms), escaped(why)),
        None => format!("running since {}", rfc3339(*began_ms)),
    });
    let flag = job.flag.map(|flag| match flag {
        Flag::AllNew => "suddenly all new".to_owned(),
        Flag::PilingUp => "piling up, since its backups are unproved (see `put --trust-pipe`)".to_owned(),
        Flag::FarSmaller => "far smaller than the one before".to_owned(),
    });
    let usual = if job.last.is_some() { "done" } else { "no recent backup" };
    let elsewhere =
        job.other_site_ms.filter(|_| job.overdue || job.is_in(Group::Failed)).map(|time_ms| match time_ms {
            0 => "unless it has backed up at its other site".to_owned(),
            _ => format!("unless it has backed up at its other site since {}", rfc3339(time_ms)),
        });
    let state =
        [overdue, flag, run, elsewhere].into_iter().flatten().reduce(|first, second| format!("{first}; {second}"));
    vec![
        job.token.clone(),
        job.domain.clone(),
        job.key.as_deref().map_or("-".into(), escaped),
        job.last.map_or("-".into(), |last| rfc3339(last.time_ms)),
        job.last.map_or("-".into(), |last| size(last.bytes)),
        state.unwrap_or(usual.into()),
    ]
}
