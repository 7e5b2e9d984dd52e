//! Stores a file of the log, unless the archive is another server's.

use std::{fs, iter, path::Path, time::Duration};

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use gridvault_api::{Condition, Error, Key, Series};
use gridvault_client::{Client, Error::Refused, Naming, Options, PutOptions};

use super::{
    File,
    formats::{MAX_FILE_BYTES, Segment, System, history_name, is_stopping, timeline_of_history},
    records,
    site::{last_segment, other_than, system_of, versions},
};
use crate::{
    commands::{
        console::{named, note, shown},
        put::VersionArgs,
        standby::is_silence,
        target::Scope,
    },
    connect::GridArgs,
};

/// How long a site may make no progress. PostgreSQL tries again by itself.
const PATIENCE: Duration = Duration::from_secs(8);
/// The same, while the server is shutting down. It refuses connections then, and waits for six tries.
const PATIENCE_IF_STOPPING: Duration = Duration::from_secs(3);
/// The same, while none of its gateways can be reached.
const PATIENCE_IF_UNREACHABLE: Duration = Duration::from_secs(2);
/// After a turn, the standby comes first for this long. Else each segment would wait, and a busy server would fall behind.
const TURNED_FOR: Duration = Duration::from_secs(60);
/// Lies in `pg_wal`, and is dated by the last turn.
const TURNED: &str = "gridvault-turned";
const ADVICE: &str = "A copy of a server must not archive, and a new or upgraded server needs a new prefix";

pub async fn run(grid: &GridArgs, file: &File) -> anyhow::Result<()> {
    let patience = if is_stopping() { PATIENCE_IF_STOPPING } else { grid.timeout.unwrap_or(PATIENCE) };
    let grid = &GridArgs { timeout: Some(patience), ..grid.clone() };
    let series: Series = file.prefix.to_string().parse()?;
    let job = Naming { key: file.prefix.key(&file.name)?, series: Some(series.clone()) };
    let first = file.domain.connect_to_back_up(grid, Some(&job)).await?;
    let at = async |scope: &Scope| {
        let options = Options { unreachable_timeout: PATIENCE_IF_UNREACHABLE, ..scope.client.options() };
        let client = scope.client.with_options(options);
        Archiver { grid, file, job: &job, version: VersionArgs::of_series(series.clone()), scope, client }.run().await
    };
    let Some(standby) = first.at_standby(grid)? else { return at(&first).await };

    let turned = file.path.with_file_name(TURNED);
    let turned_since = fs::metadata(&turned).and_then(|it| it.modified()).ok().and_then(|time| time.elapsed().ok());
    let has_turned = turned_since.is_some_and(|since| since < TURNED_FOR);
    let [one, other] = if has_turned { [&standby, &first] } else { [&first, &standby] };
    let silence = match at(one).await {
        Err(silence) if is_silence(&silence) => silence,
        outcome => return outcome,
    };
    // The file only saves time, so it does not matter if it cannot be changed.
    if has_turned {
        note(format_args!("warning: turning to the first site, since the standby is silent: {silence:#}"));
        drop(fs::remove_file(turned));
    } else {
        note(format_args!("warning: turning to the standby, since the first site is silent: {silence:#}"));
        drop(fs::write(turned, "The log goes to the standby first, for a minute from this file's date.\n"));
    }
    // Only its words are kept, or the command would go on to advise a flag for reads.
    at(other).await.map_err(|error| anyhow!("at the other site too: {error:#}"))
}

/// One file's way into one site.
struct Archiver<'a> {
    grid: &'a GridArgs,
    file: &'a File,
    job: &'a Naming,
    version: VersionArgs,
    scope: &'a Scope,
    client: Client,
}

impl Archiver<'_> {
    async fn run(&self) -> anyhow::Result<()> {
        match self.store().await {
            Ok(None) => Ok(()),
            Ok(Some(warning)) => {
                note(format_args!("warning: {warning}"));
                self.report(&warning).await;
                Ok(())
            }
            Err(failure) => {
                if !is_silence(&failure) {
                    self.report(&failure).await;
                }
                Err(failure)
            }
        }
    }

    /// Only failures are reported. A run that finds its file stored writes no version, and so would never be seen to end.
    async fn report(&self, failure: &anyhow::Error) {
        let _ = self.client.reporting(self.job, async { Err::<(), _>(failure) }).await;
    }

    /// Returns what the morning check must show, although the file is stored.
    async fn store(&self) -> anyhow::Result<Option<anyhow::Error>> {
        let File { prefix, name, path, .. } = self.file;
        if let Some(grant) = self.scope.config.grant() {
            let keys = [prefix.key("segment")?, prefix.lasting_key("history")?];
            let allowed = keys.iter().try_for_each(|key| grant.may_retain(key));
            allowed.with_context(|| format!("the archive needs both {prefix}/ and {prefix}-history/"))?;
        }
        let (content, segment) = (read(path)?, Segment::parse(name));
        let of_segment = segment.and_then(|_| System::of_segment(&content, content.len() as u64));
        if let Some(system) = of_segment.or_else(System::of_this_server) {
            self.claim(system).await?;
        }
        let Some(segment @ Segment { timeline, .. }) = segment else {
            return self.store_once(&self.job.key, content).await.map(|()| None);
        };
        self.store_history(timeline).await?;
        let next = timeline.saturating_add(1);
        let is_superseded = !versions(&self.client, &prefix.key(&history_name(next))?).await?.is_empty();
        // A refusal would keep all later segments out too, and fill the server's disk.
        let damage = of_segment.and_then(|_| records::check(segment, &content, iter::empty()).err());
        // Nothing tells which of the two is the real server, so both logs are kept, and a recovery asks.
        self.store_once(&self.job.key, content).await?;
        if let Some(damage) = damage {
            return Ok(Some(anyhow!("{name} is damaged: {damage}. No recovery can pass it, so make a base backup")));
        }
        Ok(is_superseded.then(|| {
            anyhow!("two servers archive to {prefix}: this one on timeline {timeline}, and one on {next}. {ADVICE}")
        }))
    }

    /// The first system to store `owner` has the archive. It then stores a key with its number in the name, so that later
    /// runs need read nothing, and go on when the secret changes.
    async fn claim(&self, system: System) -> anyhow::Result<()> {
        let prefix = &self.file.prefix;
        let proof = prefix.key_of_owner(system)?;
        if !versions(&self.client, &proof).await?.is_empty() {
            return Ok(());
        }
        let refusal = || format!("{prefix} is another server's archive, and not that of system {system}. {ADVICE}");
        // Earlier hooks named no owner.
        if let Some(last) = last_segment(&prefix.list(&self.client, false).await?) {
            ensure!(system_of(&self.client, last).await?.is_none_or(|owner| owner == system), refusal());
        }
        let number = Bytes::from(format!("{system}\n"));
        ensure!(self.rival_of(&prefix.lasting_key("owner")?, number.clone()).await?.is_none(), refusal());
        self.store_once(&proof, number).await
    }

    /// PostgreSQL never archives the history of a timeline that began while archiving was off, and a recovery would then
    /// not find that timeline. The history also tells two servers apart that have both taken its number.
    async fn store_history(&self, timeline: u32) -> anyhow::Result<()> {
        let name = history_name(timeline);
        let (key, path) = (self.file.prefix.key(&name)?, self.file.path.with_file_name(name));
        if path.exists() { self.store_once(&key, read(&path)?).await } else { Ok(()) }
    }

    /// After a crash PostgreSQL archives a file again. Other content under the same name comes from another server.
    async fn store_once(&self, key: &Key, content: Bytes) -> anyhow::Result<()> {
        match self.rival_of(key, content).await? {
            Some(rival) => bail!("{rival} is already stored, with other content. {ADVICE}"),
            None => Ok(()),
        }
    }

    /// Stores the content if the key has no version. Names a version that has other content.
    async fn rival_of(&self, key: &Key, content: Bytes) -> anyhow::Result<Option<String>> {
        let mut stored = versions(&self.client, key).await?;
        let only_if = Some(Condition::still(stored.last().map(|newest| newest.version)));
        // A history outlasts a secret, so it is stored again under each new one.
        if key.as_str().rsplit('/').next().and_then(timeline_of_history).is_some() {
            stored.retain(|root| self.client.unseal(root).is_ok());
        }
        if stored.is_empty() {
            let options = self.version.options(&self.client, &self.scope.config, key).await?;
            self.version.check_secret(self.grid, &self.client, key).await?;
            let options = PutOptions { only_if, is_unrelated: true, ..options };
            match self.client.put_bytes(key, content.clone(), options).await {
                Err(Refused(Error::Conflict)) => stored = versions(&self.client, key).await?,
                outcome => return outcome.map(|_| None).with_context(|| format!("cannot store {}", shown(key))),
            }
            ensure!(!stored.is_empty(), "somebody else is changing {}", shown(key));
        }
        Ok(other_than(&self.client, &stored, &content).await?.map(named))
    }
}

fn read(path: &Path) -> anyhow::Result<Bytes> {
    let reading = || {
        ensure!(fs::metadata(path)?.len() <= MAX_FILE_BYTES, "it is larger than any file of a log");
        Ok(fs::read(path)?.into())
    };
    reading().with_context(|| format!("cannot read {}", path.display()))
}
