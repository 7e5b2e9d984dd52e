//! Fetches a file of the log. PostgreSQL takes "no such file" for the end of the log and opens, so that is said only on
//! evidence. Every other outcome stops the recovery.

use std::{fs, time::Duration};

use anyhow::{Context, bail, ensure};
use gridvault_api::Root;
use gridvault_client::{Client, Options};

use super::{
    File,
    evidence::{History, Holdings},
    formats::{Fork, Label, Segment, System, history_name, timeline_of_history},
    site::{content, last_segment, other_than, owner_named_by, system_of, versions},
};
use crate::{
    commands::{console::named, standby::is_silence, target::Scope},
    connect::GridArgs,
    exit::Passed,
};

/// The one exit code that the hook passes on as "no such file". No error has it.
const NO_SUCH_FILE: u8 = 4;
/// For how long no gateway of the standby may answer.
const STANDBY_SILENCE: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    file: File,
    /// Go on although the recovery has stopped at this file, and do without the transactions that this loses
    // Off by default, since the server then opens without archived transactions. Give it once they are known to be lost, or
    // unwanted (journal 5500).
    #[arg(long, value_name = "NAME")]
    accept: Vec<String>,
}

pub async fn run(grid: &GridArgs, args: &Args) -> anyhow::Result<()> {
    let File { name, path, domain, .. } = &args.file;
    let first = domain.connect_for_content(grid).await?;
    let standby = first.at_standby(grid)?.map(|mut scope| {
        let options = Options { unreachable_timeout: STANDBY_SILENCE, ..scope.client.options() };
        scope.client = scope.client.with_options(options);
        scope
    });
    let recovery = Recovery { args, first, standby, system: System::of_this_server() };
    match recovery.fetch().await? {
        Some(content) => fs::write(path, content).with_context(|| format!("cannot write {}", path.display())),
        None => Err(Passed { code: NO_SUCH_FILE, why: format!("{name} is not archived"), is_printed: true }.into()),
    }
}

struct Recovery<'a> {
    args: &'a Args,
    first: Scope,
    standby: Option<Scope>,
    /// That of the server which is recovering.
    system: Option<System>,
}

/// What the listings of both sites show.
struct Survey<'a> {
    holdings: Holdings,
    owners: Vec<System>,
    /// The last segment of the first site that has any.
    last: Option<(&'a Client, Root)>,
}

impl Recovery<'_> {
    async fn fetch(&self) -> anyhow::Result<Option<Vec<u8>>> {
        let File { prefix, name, .. } = &self.args.file;
        let mut found = self.find(name).await?;
        if found.is_none() && !self.args.accept.contains(name) {
            let doubt = self.against_its_absence().await?;
            // The server may still be archiving, and a listing is not of one moment.
            found = self.find(name).await?;
            if let Some(why) = doubt.filter(|_| found.is_none()) {
                bail!("{} is missing, and {why}. {}", prefix.key(name)?, advice("go on without it", name));
            }
        }
        let (Some(segment), Some(content)) = (Segment::parse(name), &found) else { return Ok(found) };
        // PostgreSQL would take such a file for the end of the log.
        if let Some(own) = self.system {
            let is_own = System::of_segment(content, content.len() as u64) == Some(own);
            ensure!(is_own, "{} is not of this server's log, so the prefix may be wrong", prefix.key(name)?);
        }
        if !self.args.accept.contains(name)
            && self.begins_a_timeline(segment, content.len() as u64).await?
            && let Some(why) = self.survey().await?.holdings.against_entering_by(segment)
        {
            bail!("{why}. {}", advice(&format!("follow timeline {}", segment.timeline), name));
        }
        Ok(found)
    }

    /// The standby is asked only for what the first site lacks.
    async fn find(&self, name: &str) -> anyhow::Result<Option<Vec<u8>>> {
        let key = self.args.file.prefix.key(name)?;
        let at_first = versions(&self.first.client, &key).await?;
        let Some(Scope { client, config, .. }) = self.standby.as_ref().filter(|_| at_first.is_empty()) else {
            return self.one_content(&self.first.client, name, &at_first).await;
        };
        let at_standby = async {
            let is_own = |root: &Root| config.grant().is_some_and(|grant| client.has_written(root, grant.serial));
            let (own, others): (Vec<_>, Vec<_>) = versions(client, &key).await?.into_iter().partition(is_own);
            if let (true, Some(other)) = (own.is_empty(), others.first()) {
                bail!("{} is only there, and this token has not written it; sync it back first", named(other));
            }
            self.one_content(client, name, &own).await
        };
        at_standby.await.map_err(of_standby)
    }

    async fn one_content(&self, client: &Client, name: &str, roots: &[Root]) -> anyhow::Result<Option<Vec<u8>>> {
        let mut roots = roots.to_vec();
        // Only versions under this secret count. If there is none, the read says what it needs.
        if roots.iter().any(|root| client.unseal(root).is_ok()) {
            roots.retain(|root| client.unseal(root).is_ok());
        }
        let [oldest, later @ ..] = &roots[..] else { return Ok(None) };
        let content = content(client, oldest).await?;
        if !self.args.accept.iter().any(|accepted| accepted == name)
            && let Some(rival) = other_than(client, later, &content).await?
        {
            let advice = advice("take the first", name);
            bail!("{} and {} differ, so one is another server's. {advice}", named(oldest), named(rival));
        }
        Ok(Some(content))
    }

    async fn against_its_absence(&self) -> anyhow::Result<Option<String>> {
        let File { prefix, name, .. } = &self.args.file;
        let Survey { holdings, owners, last } = self.survey().await?;
        let Some((client, last)) = last else {
            return Ok(Some(format!("no segment lies under {prefix}/, so the prefix or the token may be wrong")));
        };
        let is_own = match self.system {
            None => true,
            // Earlier hooks named no owner.
            Some(own) if owners.is_empty() => system_of(client, &last).await? == Some(own),
            Some(own) => owners.contains(&own),
        };
        if !is_own {
            return Ok(Some(format!("{prefix} is another server's archive")));
        }
        if let Some(timeline) = timeline_of_history(name) {
            return Ok(holdings.against_lacking_history(timeline, Label::of_this_server().map(|it| it.start.timeline)));
        }
        let Some(segment) = Segment::parse(name) else { return Ok(None) };
        let mut abandoned_ms = None;
        for site in self.sites() {
            abandoned_ms = abandoned_ms.max(site.client.grid_info().await?.abandoned_ms(&prefix.key(name)?));
        }
        Ok(holdings.against_ending_at(segment, abandoned_ms).or_else(|| holdings.against_entering_by(segment)))
    }

    fn sites(&self) -> impl Iterator<Item = &Scope> {
        [&self.first].into_iter().chain(&self.standby)
    }

    async fn forks_of(&self, timeline: u32) -> anyhow::Result<Vec<Fork>> {
        let name = history_name(timeline);
        let Some(history) = self.find(&name).await? else { return Ok(Vec::new()) };
        Fork::all_of(&history).with_context(|| format!("{name} is not a timeline's history"))
    }

    async fn begins_a_timeline(&self, Segment { timeline, place }: Segment, bytes: u64) -> anyhow::Result<bool> {
        Ok(timeline > 1 && self.forks_of(timeline).await?.last().is_some_and(|fork| fork.place(bytes) == place))
    }

    async fn survey(&self) -> anyhow::Result<Survey<'_>> {
        let (prefix, mut holdings, mut last) = (&self.args.file.prefix, Holdings::default(), None);
        let (mut owners, mut sizes) = (Vec::new(), Vec::new());
        for (place, Scope { client, .. }) in self.sites().enumerate() {
            let listed = futures::try_join!(prefix.list(client, false), prefix.list_lasting(client));
            let (files, lasting) = listed.map_err(|error| if place > 0 { of_standby(error) } else { error })?;
            last = last.or_else(|| Some((client, last_segment(&files)?.clone())));
            for (name, root) in files {
                if let Some(segment) = Segment::parse(&name) {
                    let stored_ms = holdings.segments.entry(segment).or_insert(u64::MAX);
                    *stored_ms = root.time_ms.min(*stored_ms);
                    sizes.push(root.bytes);
                }
                holdings.partials.extend(name.strip_suffix(".partial").and_then(Segment::parse));
            }
            for (name, root) in lasting {
                owners.extend(owner_named_by(&name));
                let Some(timeline) = timeline_of_history(&name) else { continue };
                let blank = History { stored_ms: u64::MAX, forks: Vec::new() };
                let history = holdings.histories.entry(timeline).or_insert(blank);
                history.stored_ms = root.time_ms.min(history.stored_ms);
            }
        }
        // The median, since a token may have stored anything under a segment's name.
        sizes.sort_unstable();
        holdings.segment_bytes = sizes.get(sizes.len() / 2).copied().unwrap_or(0);
        // The forks of earlier timelines say nothing of a segment.
        if let Some(Segment { timeline, .. }) = Segment::parse(&self.args.file.name) {
            for (&timeline, history) in holdings.histories.range_mut(timeline..) {
                history.forks = self.forks_of(timeline).await?;
            }
        }
        Ok(Survey { holdings, owners, last })
    }
}

fn advice(aim: &str, name: &str) -> String {
    format!("To {aim}, add `--accept {name}` to restore_command")
}

fn of_standby(error: anyhow::Error) -> anyhow::Error {
    match is_silence(&error) {
        // Only its words are kept, or the command would go on to blame the first site.
        true => anyhow::anyhow!(
            "the standby is silent, and may have more of the log; --first-site does without it: {error:#}"
        ),
        false => error.context("at the standby"),
    }
}
