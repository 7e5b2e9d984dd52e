//! What one run of a sync has done, as it is printed.

use std::{
    io::{self, IsTerminal},
    sync::Arc,
    time::Instant,
};

use anyhow::anyhow;
use gridvault_api::{DEFAULT_DOMAIN, Error, Root, rfc3339};
use gridvault_client::Synced;
use gridvault_grpc::Traffic;
use parking_lot::Mutex;
use serde_json::json;

use super::{
    Args,
    routes::{Route, Routes},
};
use crate::commands::console::{count, escaped, named, note, pace, print};

pub struct Tally {
    json: bool,
    deletions: bool,
    follows: bool,
    /// The target's configuration.
    to: String,
    began: Instant,
    /// That of the target, and what it had sent before this run.
    traffic: (Arc<Traffic>, u64),
    counts: Mutex<Counts>,
}

#[derive(Clone, Copy, Default, PartialEq, serde::Serialize)]
pub struct Counts {
    pub versions: usize,
    /// Their total size.
    bytes: u64,
    mended: usize,
    updated: usize,
    deleted: usize,
    locked: usize,
    /// Copies that a mirror keeps, though the source lacks their originals.
    kept: usize,
    /// Delete markers that a mirror keeps for the objects that they hide.
    hiding: usize,
    /// Buckets that the source has deleted.
    buckets: usize,
    /// Copies that a mirror is to delete in its next run.
    overtaken: usize,
    /// Copies that a mirror is to delete once it has taken all others.
    waiting: usize,
    /// The target's own versions, which it has deleted.
    left: usize,
    pub failed: usize,
    #[serde(skip)]
    denied: usize,
    unlisted: bool,
}

impl Counts {
    pub fn has_changes(&self) -> bool {
        self.versions + self.mended + self.updated + self.deleted > 0
    }
}

impl Tally {
    pub fn new(routes: &Routes, args: &Args) -> Self {
        let traffic = (routes.target.traffic.clone(), routes.target.traffic.sent_bytes());
        Self {
            json: args.json,
            deletions: args.deletions,
            follows: args.follow,
            to: args.to.display().to_string(),
            began: Instant::now(),
            traffic,
            counts: Mutex::default(),
        }
    }

    pub fn counts(&self) -> Counts {
        *self.counts.lock()
    }

    pub fn note(&self, Route { name: domain, partner, .. }: &Route, synced: Synced) {
        let counts = &mut *self.counts.lock();
        let (action, counter, root, error) = match &synced {
            Synced::Copied(root) => {
                counts.bytes = counts.bytes.saturating_add(root.bytes);
                ("copied", &mut counts.versions, root, None)
            }
            Synced::Mended(root) => ("mended", &mut counts.mended, root, None),
            Synced::Updated(root) => ("updated", &mut counts.updated, root, None),
            Synced::Deleted(root) => ("deleted", &mut counts.deleted, root, None),
            Synced::Locked(root) => ("locked", &mut counts.locked, root, None),
            Synced::Lacking(root) => {
                let why = format!(
                    "the source lacks it, and has no record of deleting it, so the copy is kept. A sync back returns it, \
                     and `{}` removes it",
                    self.removal(partner, root)
                );
                ("kept", &mut counts.kept, root, Some(why))
            }
            Synced::Waiting(root) => {
                let why = format!(
                    "the source has deleted it, but the copy is kept until all else is copied. If the target needs its \
                     room for that, `{}` removes it",
                    self.removal(partner, root)
                );
                ("waiting", &mut counts.waiting, root, Some(why))
            }
            Synced::Last(root) => {
                let why = "the source has deleted it, but the target has deleted the copies that may take its place, \
                           so it is kept. `sync --deletions --again` copies those anew";
                ("kept", &mut counts.kept, root, Some(why.into()))
            }
            Synced::Overtaken(root) => {
                let why = "the source has deleted it, but has also deleted others while it was listed. The copy is kept \
                           until a run is sure to have seen what has taken its place";
                ("overtaken", &mut counts.overtaken, root, Some(why.into()))
            }
            Synced::LockedLonger(root, until_ms) => {
                let why = format!(
                    "its copy is locked for longer, until {}, and an earlier release did not note whether somebody had \
                     asked for that. `gridvault lock` at the target gives the original that lock too",
                    rfc3339(until_ms.saturating_add(999))
                );
                ("failed", &mut counts.failed, root, Some(why))
            }
            Synced::LockedTooLong(root) => {
                let why = format!(
                    "its copy is there, but not locked until {}, which is over 400 days ahead. If the source's administrator \
                     has meant that, sync once without --settings",
                    root.lock_ends()
                );
                ("failed", &mut counts.failed, root, Some(why))
            }
            Synced::NotReturned(root) => ("left", &mut counts.left, root, None),
            Synced::Hiding(root) => ("hiding", &mut counts.hiding, root, None),
            Synced::Bucket(root) => {
                if !self.follows {
                    let (bucket, removal) =
                        (root.key.configured_bucket().unwrap_or_default(), self.command("rm", &[], partner, root));
                    self.warn(format_args!(
                        "The source has deleted the bucket {}. A mirror keeps buckets; once nobody uses it, `{removal}` \
                         removes it",
                        escaped(bucket)
                    ));
                }
                ("bucket", &mut counts.buckets, root, None)
            }
            Synced::Failed(root, error) => {
                counts.denied += usize::from(matches!(error, gridvault_client::Error::Refused(Error::Denied(_))));
                ("failed", &mut counts.failed, root, Some(error.to_string()))
            }
            Synced::Unlisted => return counts.unlisted = true,
        };
        *counter += 1;
        if let Some(error) = &error {
            let within = if domain == DEFAULT_DOMAIN { String::new() } else { format!(" (domain {domain})") };
            self.warn(format_args!("Cannot sync {}{within}: {error}", named(root)));
        }
        if self.json {
            // The last line is written to the same place, and its failure is reported.
            drop(print(json!({
                "action": action, "domain": domain, "key": root.key, "version": root.version, "id": root.id.to_string(),
                "bytes": root.bytes, "error": error,
            })));
        }
    }

    fn warn(&self, text: std::fmt::Arguments) {
        let wipe_bar = if io::stderr().is_terminal() { "\r\x1b[K" } else { "" };
        note(format_args!("{wipe_bar}{text}"));
    }

    /// The command that removes a copy from the target's `domain`.
    fn removal(&self, domain: &str, copy: &Root) -> String {
        self.command("rm", &["--version", &copy.version.to_string()], domain, copy)
    }

    /// A command on the key of `root`, in the target's `domain`.
    fn command(&self, verb: &str, options: &[&str], domain: &str, root: &Root) -> String {
        let words = [&["--config", &self.to, verb, "--domain", domain], options, &["--", root.key.as_str()]].concat();
        format!("gridvault {}", escaped(&shlex::try_join(words).unwrap_or_default()))
    }

    /// Fails if anything was left out.
    pub fn verdict(&self) -> anyhow::Result<()> {
        let Counts { failed, kept, denied, unlisted, overtaken, .. } = self.counts();
        let held_back = match self.deletions && denied > 0 {
            true => ", so no deletion follows. If the target is full, raise its quota, or `gridvault rm` copies there",
            false => "",
        };
        let failed = failed + kept;
        let failures = format!("{} could not be synced{held_back}", count(failed, "version"));
        match failed {
            _ if unlisted => Err(anyhow!("a supernode of the source is down, so its keys are left out; {failures}")),
            0 if overtaken > 0 => {
                let why = format!("{} could not be deleted yet; run it again", count(overtaken, "version"));
                Err(Error::Unavailable(why).into())
            }
            0 => Ok(()),
            _ if denied == failed => Err(Error::Denied(failures).into()),
            _ => Err(anyhow!(failures)),
        }
    }

    pub fn sum_up(&self) -> anyhow::Result<()> {
        let (counts, sent_bytes) = (self.counts(), self.traffic.0.sent_bytes() - self.traffic.1);
        if counts.left > 0 {
            note(format_args!(
                "Left out {} that the target has deleted; --again returns those",
                count(counts.left, "version")
            ));
        }
        if self.json {
            let mut line = json!(counts);
            line["sent_bytes"] = sent_bytes.into();
            return print(line).map(drop);
        }
        let Counts { mended, updated, deleted, locked, hiding, buckets, .. } = counts;
        let others = [
            ("mended", mended),
            ("updated", updated),
            ("deleted", deleted),
            ("kept for their locks", locked),
            ("kept to hide deleted objects", hiding),
            ("kept as buckets", buckets),
        ];
        let others =
            String::from_iter(others.iter().filter(|it| it.1 > 0).map(|(what, count)| format!(", {what} {count}")));
        let sent = pace(sent_bytes, self.began.elapsed());
        note(format_args!("Copied {}{others}; sent {sent}", count(counts.versions, "version")));
        Ok(())
    }
}
