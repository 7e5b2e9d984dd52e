//! One run of a sync over all its domains.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::Context;
use futures::{StreamExt, future::try_join, stream};
use gridvault_api::{Error, SyncMark};
use gridvault_block::Domain;
use gridvault_client::{Options, SyncOptions, SyncWindow, Synced};

use super::{
    Args, jobs,
    marks::{self, Before, Outcome, Survey},
    revocations::Revocations,
    routes::{Route, Routes},
    settings::{self, Waiting},
    tally::Tally,
};
use crate::commands::console::note;

/// How many domains an administrator's sync copies at once. Most of a small one's time is round trips.
const DOMAINS_AT_ONCE: usize = 32;
/// They share this many windows, which bound the memory.
const WINDOWS: usize = 4;
/// A target that is full takes no mark, and a mirror must all the same go on to delete.
const NOTING_TIMEOUT: Duration = Duration::from_secs(15);

/// Syncs every domain, even if some fail. Succeeds only if the target has all that it should, apart from what is `waiting`.
pub async fn once(
    routes: &mut Routes<'_>,
    options: &SyncOptions,
    args: &Args,
    tally: &Tally,
    waiting: &mut Waiting,
) -> anyhow::Result<()> {
    // Before anything is listed, so that the marks claim no more than is so.
    let began_ms = routes.target.client.any_time_ms().await.context("cannot sync: at the target")?;
    let (of_grid, all) = routes.refresh().await.context("cannot sync")?;
    let (routes, mut failures) = (&*routes, Vec::new());
    let all = Vec::from_iter(all.into_iter().filter_map(|route| route.map_err(|error| failures.push(error)).ok()));
    let revocations = Revocations { routes, source_grid: of_grid.grid, chosen: &all, args };
    failures.extend(revocations.copy().await.context("cannot stop the writes of revoked tokens").err());
    let run = Run { routes, all: &all, of_grid: SyncMark { time_ms: began_ms, ..of_grid }, args, tally };
    tokio::select! {
        outcome = run.copy(options, waiting, &mut failures) => outcome?,
        never = revocations.keep_copying() => match never {},
    }
    let mut failures = failures.into_iter().chain(tally.verdict().err());
    let first = failures.next();
    failures.for_each(|other| note(format_args!("gridvault: {other:#}")));
    first.map_or(Ok(()), Err)
}

struct Run<'a> {
    routes: &'a Routes<'a>,
    all: &'a [Route],
    /// A blank mark of the source, with the time at which the run began.
    of_grid: SyncMark,
    args: &'a Args,
    tally: &'a Tally,
}

impl Run<'_> {
    /// Adds to `failures` what concerns only some domains.
    async fn copy(
        self,
        options: &SyncOptions,
        waiting: &mut Waiting,
        failures: &mut Vec<anyhow::Error>,
    ) -> anyhow::Result<()> {
        let Self { routes, all, of_grid, args, tally } = self;
        let ends = [&routes.source.client, &routes.target.client];
        routes.open_together(all).await;

        let (mut before, mends) =
            try_join(survey(routes), async { Ok(routes.target.client.may_lack_blocks().await?) }).await?;
        if args.settings {
            let copying = async {
                let known =
                    before.as_ref().context("a supernode of the source is down, or a grid runs an earlier release")?;
                settings::copy(routes, known, all, args).await
            };
            match copying.await {
                Ok((now_waiting, has_changed)) => {
                    if now_waiting != *waiting {
                        now_waiting.show(args);
                    }
                    *waiting = now_waiting;
                    before = if has_changed { survey(routes).await? } else { before };
                }
                Err(error) => failures.push(error.context("cannot copy the settings")),
            }
        }
        // A mark and a job's record speak of the keys of every prefix.
        let before = before.filter(|_| options.prefix.is_empty());
        let news = match &before {
            Some(before) => routes.source.client.unless_down(jobs::news(ends, before)).await?.transpose()?,
            None => None,
        };

        let options =
            &SyncOptions { mends, limits_locks_from_ms: args.settings.then_some(of_grid.time_ms), ..options.clone() };
        let windows = [(); WINDOWS].map(|()| SyncWindow::new(&routes.target.client, options.bytes_per_second));
        let foreseen =
            Vec::from_iter(all.iter().map(|route| before.as_ref().and_then(|it| it.foresee(route, options))));
        let writers = match foreseen.contains(&None) {
            true => Some(Arc::new(ends[0].writers(ends[1], &options.prefix).await.context("cannot sync")?)),
            false => None,
        };
        let sync = async |((route, foreseen), window): ((_, Option<Outcome>), &SyncWindow)| match foreseen {
            Some(outcome) => (route, Ok(outcome)),
            None => {
                let options = SyncOptions { window: Some(window.clone()), writers: writers.clone(), ..options.clone() };
                (route, sync(routes, route, &options, tally).await)
            }
        };
        let ended: Vec<_> = stream::iter(all.iter().zip(foreseen).zip(windows.iter().cycle()))
            .map(sync)
            .buffer_unordered(DOMAINS_AT_ONCE)
            .collect()
            .await;
        let outcomes = Vec::from_iter(ended.into_iter().map(|(route, outcome): (&Route, _)| {
            let outcome = outcome.with_context(|| format!("cannot sync the domain {}", route.name));
            (route, outcome.map_err(|error| failures.push(error)).unwrap_or(Outcome::Behind))
        }));

        let noting = async {
            let of_grid = SyncMark { has_jobs: news.is_some(), ..of_grid };
            let timeout = NOTING_TIMEOUT.min(ends[1].options().timeout);
            let ends = [ends[0], &ends[1].with_options(Options { timeout, ..ends[1].options() })];
            let (behind, complete): (Vec<&(&Route, _)>, Vec<_>) =
                outcomes.iter().partition(|it| it.1 == Outcome::Behind);
            let numbers =
                |some: &[&(&Route, _)]| BTreeSet::<Domain>::from_iter(some.iter().map(|it| it.0.theirs.number));
            jobs::copy(ends[1], news.unwrap_or_default(), &(&numbers(&complete) - &numbers(&behind))).await?;
            let marks = match before.as_ref().filter(|_| args.domain.is_none() && of_grid.has_jobs) {
                Some(before) => {
                    ends[0].unless_down(before.marks_after(ends, &outcomes, options, of_grid)).await?.transpose()?
                }
                None => None,
            };
            let marks = marks.unwrap_or_else(|| complete.iter().map(|(route, _)| route.mark(of_grid)).collect());
            unless_unknown(marks::leave(ends[1], &marks).await.map_err(Into::into))
        };
        if options.prefix.is_empty()
            && let Err(error) = noting.await
        {
            note(format_args!(
                "warning: the target will seem further behind than it is, since it has not noted this sync: {error:#}"
            ));
        }
        Ok(())
    }
}

/// `None` unless both tokens are administrators', and the source has all its supernodes.
async fn survey(routes: &Routes<'_>) -> anyhow::Result<Option<Before>> {
    if !routes.source.is_admin()
        || !routes.target.is_admin()
        || !routes.source.client.grid_info().await?.down.is_empty()
    {
        return Ok(None);
    }
    let both = try_join(Survey::of(&routes.source.client), Survey::of(&routes.target.client));
    let both = routes.source.client.unless_down(both).await?.map(unless_unknown).transpose().context("cannot sync")?;
    Ok(both.flatten().map(|(source, target)| Before::new(source, target)))
}

/// A grid of an earlier release refuses a command that it does not know as invalid.
fn unless_unknown<T>(outcome: anyhow::Result<T>) -> anyhow::Result<Option<T>> {
    outcome.map(Some).or_else(|error| match error.downcast_ref() {
        Some(gridvault_client::Error::Refused(Error::Invalid(_))) => Ok(None),
        _ => Err(error),
    })
}

async fn sync(routes: &Routes<'_>, route: &Route, options: &SyncOptions, tally: &Tally) -> anyhow::Result<Outcome> {
    let (source, target) = routes.open(route).await?;
    let worst = std::cell::Cell::new(None);
    let report = |synced: Synced| {
        match synced {
            Synced::Failed(..) | Synced::Unlisted | Synced::Waiting(_) => worst.set(Some(Outcome::Behind)),
            _ => worst.set(worst.get().or(Some(Outcome::Complete))),
        }
        tally.note(route, synced);
    };
    let until_ms = source.sync_to(&target, options, &report).await?;
    Ok(worst.get().unwrap_or(Outcome::InStep { until_ms }))
}
