//! Fetches a file of the log. PostgreSQL takes "no such file" for the end of the log and opens, so that is said only on
//! evidence. Every other outcome stops the recovery.

mod timelines;

use std::{fs, iter, time::Duration};

use anyhow::{Context, bail, ensure};
use gridvault_api::Root;
use gridvault_client::{Client, Options};

use super::{
    File,
    evidence::{History, Holdings},
    formats::{
        Fork, Label, Segment, System, begins_with, history_name, opens_short_of_its_target, timeline_of_history,
    },
    goal::Goal,
    records::{self, Damage},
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
        if found.is_none() && !self.accepts(name) {
            let doubt = self.against_its_absence().await?;
            // The server may still be archiving, and a listing is not of one moment.
            found = self.find(name).await?;
            if let Some(why) = doubt.filter(|_| found.is_none()) {
                bail!("{} is missing, and {why}. {}", prefix.key(name)?, advice("go on without it", name));
            }
        }
        if let (Some(segment), Some(content)) = (Segment::parse(name), &found) {
            self.check(segment, content).await?;
        }
        Ok(found)
    }

    /// Fails if the server must not be given this segment.
    async fn check(&self, segment: Segment, content: &[u8]) -> anyhow::Result<()> {
        let (File { prefix, name, path, .. }, bytes) = (&self.args.file, content.len() as u64);
        let forks = if segment.timeline > 1 { self.forks_of(segment.timeline).await? } else { Vec::new() };
        if let Some(own) = self.system {
            // PostgreSQL would take such a file for the end of the log.
            let is_own = System::of_segment(content, bytes) == Some(own);
            ensure!(is_own, "{} is not of this server's log, so the prefix may be wrong", prefix.key(name)?);
            if begins_with(segment, bytes) {
                self.check_its_timeline(segment.timeline).await?;
            }
            // The server keeps in `pg_wal` what it has been given.
            let earlier = iter::successors(segment.previous(bytes), |it| it.previous(bytes)).map_while(|it| {
                let later_fork = forks.iter().find(|fork| it.place < fork.place(bytes));
                let it = Segment { timeline: later_fork.map_or(it.timeline, |fork| fork.parent), ..it };
                Some((it, fs::read(path.with_file_name(it.to_string())).ok()?))
            });
            records::check(segment, content, earlier).or_else(|damage| self.allow_damage(segment, damage))?;
        }
        let here = Vec::from_iter(forks.into_iter().filter(|fork| fork.place(bytes) == segment.place));
        if !here.is_empty()
            && !self.accepts(name)
            && let Some(why) = self.against_entering_by(segment, &here).await?
        {
            bail!("{why}. {}", advice(&format!("follow timeline {}", segment.timeline), name));
        }
        Ok(())
    }

    fn allow_damage(&self, segment: Segment, damage: Damage) -> anyhow::Result<()> {
        let name = segment.to_string();
        let (key, advice) = (self.args.file.prefix.key(&name)?, advice("do without the rest", &name));
        ensure!(self.accepts(&name), "{key} is damaged: {damage}. {advice}");
        Ok(())
    }

    /// Asks both sites, since each may have taken the name from another server.
    async fn find(&self, name: &str) -> anyhow::Result<Option<Vec<u8>>> {
        let key = self.args.file.prefix.key(name)?;
        let first = &self.first.client;
        let at_first = readable(first, versions(first, &key).await?);
        let found = self.one_content(first, name, &at_first).await?;
        let Some(Scope { client, config, .. }) = &self.standby else { return Ok(found) };
        let mut there = versions(client, &key).await.map_err(of_standby)?;
        let Some(content) = found else {
            let is_own = |root: &Root| config.grant().is_some_and(|grant| client.has_written(root, grant.serial));
            let (own, others): (Vec<_>, Vec<_>) = there.into_iter().partition(is_own);
            if let (true, Some(other)) = (own.is_empty(), others.first()) {
                bail!("{} is only at the standby, and this token has not written it; sync it back first", named(other));
            }
            return self.one_content(client, name, &readable(client, own)).await.map_err(of_standby);
        };
        // A copy that a sync has made need not be read.
        there.retain(|root| client.unseal(root).is_ok() && at_first.iter().all(|it| it.address != root.address));
        if !self.accepts(name)
            && let Some(rival) = other_than(client, &there, &content).await.map_err(of_standby)?
        {
            bail!(differing(&at_first[0], &format!("{} at the standby", named(rival)), name));
        }
        Ok(Some(content))
    }

    async fn one_content(&self, client: &Client, name: &str, roots: &[Root]) -> anyhow::Result<Option<Vec<u8>>> {
        let [oldest, later @ ..] = roots else { return Ok(None) };
        let content = content(client, oldest).await?;
        if !self.accepts(name)
            && let Some(rival) = other_than(client, later, &content).await?
        {
            bail!(differing(oldest, &named(rival), name));
        }
        Ok(Some(content))
    }

    fn accepts(&self, name: &str) -> bool {
        self.args.accept.iter().any(|accepted| accepted == name)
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
        let doubt = holdings.against_ending_at(segment, abandoned_ms).or_else(|| holdings.against_entering_by(segment));
        // Later versions stop by themselves. They also read ahead, so their asking proves nothing.
        if doubt.is_none() && opens_short_of_its_target() && !holdings.is_before_its_timeline(segment) {
            let has_target = Goal::of_this_server()?.map_or(Ok(false), |goal| goal.has_target())?;
            return Ok(has_target.then(|| "the recovery ended before its target was reached".into()));
        }
        Ok(doubt)
    }

    fn sites(&self) -> impl Iterator<Item = &Scope> {
        [&self.first].into_iter().chain(&self.standby)
    }

    async fn forks_of(&self, timeline: u32) -> anyhow::Result<Vec<Fork>> {
        let name = history_name(timeline);
        let Some(history) = self.find(&name).await? else { return Ok(Vec::new()) };
        Fork::all_of(&history).with_context(|| format!("{name} is not a timeline's history"))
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

/// Only versions under this secret count. If there is none, a read says what it needs.
fn readable(client: &Client, mut roots: Vec<Root>) -> Vec<Root> {
    if roots.iter().any(|root| client.unseal(root).is_ok()) {
        roots.retain(|root| client.unseal(root).is_ok());
    }
    roots
}

fn differing(first: &Root, rival: &str, name: &str) -> String {
    format!("{} and {rival} differ, so one is another server's. {}", named(first), advice("take the first", name))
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
