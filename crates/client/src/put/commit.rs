//! The last stage: writes the root, which makes the tree a version of its key. The grid's answer is the acknowledgement.

use futures::{FutureExt, TryStreamExt, future::OptionFuture};
use gridvault_api::{self as api, Completeness, Deletion, Facts, Kind, Retention, Root, SignedTime, WriteOrder};

use super::{
    options::{Backup, Protection, PutOptions},
    scan::findings::Findings,
    send::Sent,
};
use crate::{Change, Error, Result, error::invalid, roots, session::MAX_TRIES, upload::Upload};

pub(super) struct Commit<'a> {
    pub backup: Backup<'a>,
    pub upload: &'a Upload<'a>,
}

impl Commit<'_> {
    /// `findings` are those that the source has told in its stream.
    pub async fn run(&self, tree: &Sent<'_>, findings: Findings) -> Result<Root> {
        let Backup { session, key, options, .. } = self.backup;
        let (mut receipt, carried) = tree.ready_to_commit().await?;
        let mut facts = self.facts(findings, receipt.subtree.bytes);
        // Dated by its end, a backup that has waited would pass for newer than those that have overtaken it. Even the
        // smallest may yet wait in its commit.
        if let Some(started) = options.started.filter(|_| options.began.get().is_none()) {
            let time = session.client.time_of_start(key, started).boxed().await?;
            options.began.get_or_init(|| time);
        }
        facts.is_unproved |= options.is_unproved || is_late(options);
        let delete = self.older_versions(&facts, receipt.subtree.bytes).await?;
        let (lock, held_until_ms, delete) = match OptionFuture::from(options.protection.clone()).await.flatten() {
            Some(Protection::Lock(until)) => (Some(until), 0, None),
            Some(Protection::Hold { until_ms }) => (None, until_ms, None),
            None => (options.lock, 0, delete),
        };
        let mut failure = Error::EXPIRED;
        for _ in 0..MAX_TRIES {
            session.client.gateways.saw_epoch(receipt.epoch);
            let asked_in = session.client.gateways.epoch();
            let change = || {
                receipt =
                    tree.top.block_ref.state().receipt().filter(|new| new.epoch > receipt.epoch).unwrap_or(receipt);
                let retention = Retention {
                    // A small backup gets here at once, and may wait out an outage in its retries.
                    facts: Facts { is_unproved: facts.is_unproved || is_late(options), ..facts.clone() },
                    metadata: options.metadata.clone(),
                    began: options.began.get().copied(),
                    series: options.series.clone(),
                    replaces: delete,
                    lock,
                    held_until_ms,
                    ..Retention::of(receipt)
                };
                let blocks = carried.as_ref().map_or(Vec::new(), |carried| carried.blocks(self.upload));
                Change { blocks, only_if: options.only_if, ..self.backup.sign(key, retention).into() }
            };
            match roots::write(session, key, change).await {
                Ok(Some(root)) => return Ok(root),
                Ok(None) => return Err(Error::InDoubt(api::Error::Unavailable("the grid named no version".into()))),
                Err(unmet @ Error::Refused(api::Error::Conflict)) if options.only_if.is_some() => return Err(unmet),
                // The backup is small, so it starts again, in the present epoch.
                Err(Error::Refused(api::Error::Expired)) if carried.is_some() => {
                    return session.hello().await.and(Err(Error::EXPIRED));
                }
                // No attempt can have taken effect, so a new request cannot create a second version. If the receipt
                // has been renewed meanwhile, only the request has expired.
                Err(Error::Refused(api::Error::Expired)) if receipt.epoch > asked_in => {}
                // A later commit of this machine has overtaken it, so the grid could not tell that it is still wanted.
                Err(Error::Refused(api::Error::Conflict)) => {
                    let why = "later backups of this key keep overtaking this one".into();
                    (facts.order, failure) = (self.write_order(), Error::TimedOut(api::Error::Unavailable(why)));
                    continue;
                }
                Err(lost @ Error::Refused(api::Error::Lost(_))) => return Err(lost),
                Err(error) if error.is_expired() => self.upload.receipts.discard(&[receipt]),
                Err(error) => return Err(error),
            }
            receipt = tree.receipt().await?;
        }
        Err(failure)
    }

    fn write_order(&self) -> Option<WriteOrder> {
        let Backup { session, options, .. } = self.backup;
        let (epoch, (boot, uptime)) = (session.client.gateways.epoch(), options.uptime?());
        Some(WriteOrder { epoch, boot, uptime_ms: uptime.as_millis() as u64 })
    }

    fn facts(&self, mut findings: Findings, bytes: u64) -> Facts {
        let options = self.backup.options;
        findings.add(options.findings.clone());
        findings.is_unproved |= options.last_check.as_ref().is_some_and(|check| !check.is_proved());
        Facts {
            place: options.place,
            order: self.write_order(),
            new_percent: (!options.is_unrelated).then(|| options.progress.new_percent_of(bytes).min(100)),
            ..findings.into_facts(options.kind, &self.upload.sealer)
        }
    }

    /// The versions that this put replaces. Fails for an empty stream that `refuse_empty` forbids.
    async fn older_versions(&self, facts: &Facts, bytes: u64) -> Result<Option<Deletion>> {
        let Backup { session, key, options, .. } = self.backup;
        // A directory's source refuses by itself, since only it knows whether content is lacking.
        if options.replace && facts.completeness == Completeness::Incomplete && facts.kind != Kind::Directory {
            return Err(invalid("an incomplete backup may not replace others; nothing is stored or deleted"));
        }
        let (replace, is_suspect) = (options.replace && facts.is_sound(), options.refuse_empty && bytes == 0);
        let newest = if replace || is_suspect { roots::newest_own(session, key).await? } else { None };
        if is_suspect && newest.as_ref().is_none_or(|root| root.bytes > 0 || root.is_delete_marker()) {
            let why = "the input is empty, so nothing is stored or deleted; if that is meant, pass --allow-empty";
            return Err(invalid(why));
        }
        match newest {
            Some(newest) if replace => {
                let last = self.last_to_replace(newest).boxed().await?;
                let last = last.map(|last| last.min(*options.replaces_through.get().unwrap_or(&last)));
                Ok(last.filter(|last| last.0 > 0).map(Deletion::Through))
            }
            _ => Ok(None),
        }
    }

    /// A backup that began after this one has newer data, though it ended first. It may have ended before this one
    /// could ask what its key had. A date in the future tells nothing.
    async fn last_to_replace(&self, newest: Root) -> Result<Option<api::Version>> {
        let Backup { session, key, options, .. } = self.backup;
        let Some(started) = options.started else { return Ok(Some(newest.version)) };
        // `began` is late after an outage, and `started` leaves out the time for which the machine slept.
        let (client, running_ms) = (&session.client, started.elapsed().as_millis() as u64);
        let now_ms = client.time_ms(key).await?;
        let began_ms = options.began.get().map_or(now_ms, |began| began.time_ms);
        let meanwhile = began_ms.min(now_ms.saturating_sub(running_ms)) + 1..=now_ms;
        if newest.time_ms < *meanwhile.start() {
            return Ok(Some(newest.version));
        }
        let mut versions: Vec<Root> = client.list_one(key, true).try_collect().await?;
        versions.retain(|root| root.domain == newest.domain && root.version <= newest.version);
        Ok(versions.iter().take_while(|root| !meanwhile.contains(&root.began_ms)).last().map(|root| root.version))
    }
}

/// Whether the grid has dated the backup's start too late, or can now only do so.
fn is_late(options: &PutOptions) -> bool {
    let waited_ms = options.started.map_or(0, |started| started.elapsed().as_millis() as u64);
    options.began.get().map_or(waited_ms > SignedTime::MAX_LATE_MS, SignedTime::is_too_late)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_backup_becomes_late_while_it_waits_for_its_date_and_not_once_it_has_one() {
        let [undated, dated] =
            [(); 2].map(|()| PutOptions { started: Some(tokio::time::Instant::now()), ..PutOptions::default() });
        dated.began.set(SignedTime::default()).unwrap();
        assert!(!is_late(&undated));
        tokio::time::advance(Duration::from_secs(7200)).await;
        assert!(is_late(&undated) && !is_late(&dated));
    }
}
