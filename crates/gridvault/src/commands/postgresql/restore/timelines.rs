//! Judges whether a recovery takes the right way where the log forks. It goes by the commits that the other way has.

use anyhow::{Context, bail};

use super::Recovery;
use crate::commands::postgresql::{
    evidence::{Holdings, lacking},
    formats::{Fork, Segment, history_name},
    goal::{Goal, Timeline},
    records::{Commit, Reader},
};

impl Recovery<'_> {
    /// Fails unless the recovery, which is on timeline `base`, heads for the one that was in use at its moment. That is the last
    /// one to have begun by then. A copy may have begun one too, so the user can name an earlier one by its number.
    pub(super) async fn check_its_timeline(&self, base: u32) -> anyhow::Result<()> {
        let Some(goal) = Goal::of_this_server()? else { return Ok(()) };
        let holdings = self.survey().await?.holdings;
        let later = Vec::from_iter(holdings.histories.iter().filter(|(timeline, _)| **timeline > base));
        let Some(&(&latest, _)) = later.last() else { return Ok(()) };
        if self.accepts(&history_name(latest)) {
            return Ok(());
        }
        let judging = async {
            let Some(moment_us) = goal.moment_us()? else { return Ok(None) };
            let has_commit_by_then = async |timeline, location| {
                let first = self.first_commit(&holdings, timeline, location).await?;
                anyhow::Ok(first.is_some_and(|(_, commit)| commit.time_us <= moment_us))
            };
            let mut begun = vec![base];
            for (&timeline, history) in later {
                // A history can be stored long after its timeline has come into use.
                let start = history.forks.last().map_or(0, |fork| fork.location);
                let was_stored = i128::from(history.stored_ms) * 1000 <= i128::from(moment_us);
                if was_stored || has_commit_by_then(timeline, start).await? {
                    begun.push(timeline);
                }
            }
            let (in_use, setting) = (begun[begun.len() - 1], goal.timeline()?);
            let chosen = match setting {
                Timeline::Current => base,
                Timeline::Latest => latest,
                Timeline::Named(timeline) => timeline,
            };
            let wanted = if moment_us == i64::MAX { "is the latest" } else { "was in use at the target time" };
            let advice = format!(
                "timeline {in_use} {wanted}, and this recovery follows timeline {chosen}. Restore again with \
                 recovery_target_timeline = '0x{in_use:X}'"
            );
            if begun.contains(&chosen) {
                let is_meant = chosen == in_use || setting == Timeline::Named(chosen);
                return Ok((!is_meant).then(|| format!("{advice}, or with '0x{chosen:X}' if you mean that one")));
            }
            // A timeline that began later does no harm if it leaves the right one only after the moment.
            let forks = holdings.histories.get(&chosen).map_or(&[][..], |history| &history.forks);
            let is_harmless = match forks.iter().find(|fork| fork.parent == in_use) {
                Some(fork) => !has_commit_by_then(in_use, fork.location).await?,
                None => false,
            };
            anyhow::Ok((!is_harmless).then_some(advice))
        };
        let unknown = || {
            let advice = super::advice("go on unchecked", &history_name(latest));
            format!("cannot tell whether this recovery follows the right timeline. {advice}")
        };
        match judging.await.with_context(unknown)? {
            Some(why) => bail!(why),
            None => Ok(()),
        }
    }

    /// Why a recovery must not enter a timeline by this segment, in which lie these `forks`.
    pub(super) async fn against_entering_by(&self, segment: Segment, forks: &[Fork]) -> anyhow::Result<Option<String>> {
        let holdings = self.survey().await?.holdings;
        if let Some(why) = holdings.against_entering_by(segment) {
            return Ok(Some(why));
        }
        // A server that was given no target was meant to have all of its parent's commits.
        for fork in forks.iter().filter(|fork| fork.is_at_the_end) {
            if let Some((rival, _)) = self.first_commit(&holdings, fork.parent, fork.location).await? {
                return Ok(Some(lacking(segment.timeline, rival)));
            }
        }
        Ok(None)
    }

    /// The first one that is archived on this timeline from `location` on, with its segment.
    async fn first_commit(
        &self,
        holdings: &Holdings,
        timeline: u32,
        location: u64,
    ) -> anyhow::Result<Option<(Segment, Commit)>> {
        let from = Segment::at(timeline, location, holdings.segment_bytes);
        let (mut reader, mut last) = (Reader::default(), None);
        for segment in holdings.segments.range(from..=Segment { timeline, place: u64::MAX }).map(|(it, _)| *it) {
            let Some(content) = self.find(&segment.to_string()).await? else { continue };
            if last.replace(segment) != segment.previous(holdings.segment_bytes) {
                reader = Reader::default();
            }
            let outcome = reader.read(segment, &content);
            if let Some(commit) = reader.commits.drain(..).find(|commit| commit.location >= location) {
                return Ok(Some((segment, commit)));
            }
            if let Err(damage) = outcome {
                self.allow_damage(segment, damage)?;
                reader = Reader::default();
            }
        }
        Ok(None)
    }
}
