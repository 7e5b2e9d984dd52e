//! Looking up, listing, writing and deleting roots.

use std::{
    convert::Infallible,
    future::ready,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{Stream, TryFutureExt, TryStreamExt, stream};
use gridvault_api::{
    self as api, Action, Answer, Condition, Deletion, Displacement, Gateway, GridTime, Key, ListRequest, Listing,
    NewBlock, QueryIntent, RequestId, Retention, Root, RootRequest, RootTicket, SignedTime, Until, Version,
    WriteIntent,
};
use gridvault_block::{Address, Epoch, Receipt};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{
    Client, Error, Result,
    session::{MAX_TRIES, POSTPONE_EVERY, Session},
};

/// How much too late a backup's start may be dated.
const START_SLACK: Duration = Duration::from_secs(1);

/// What one root request does. See [`RootRequest`].
#[derive(Clone, Debug)]
pub struct Change {
    pub action: Action,
    pub only_if: Option<Condition>,
    pub ticket: Option<RootTicket>,
    /// The last blocks of the tree, if they are still to be written. See [`gridvault_api::BlockApi::commit`].
    pub blocks: Vec<NewBlock>,
}

impl<A: Into<Action>> From<A> for Change {
    fn from(action: A) -> Self {
        Self { action: action.into(), only_if: None, ticket: None, blocks: Vec::new() }
    }
}

/// What the grid knows a root request by, together with its key and its token. Every retry repeats it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RequestName {
    id: RequestId,
    epoch: Epoch,
}

impl RequestName {
    fn fresh(client: &Client) -> Self {
        let id = RequestId((u128::from(client.host.random()) << 64 | u128::from(client.host.random())).to_le_bytes());
        Self { id, epoch: client.gateways.epoch() }
    }
}

impl Client {
    /// Applies the change at most once. If its receipt has expired, the block is queried again, since a tree outlives
    /// its receipt.
    pub async fn change(&self, key: &Key, change: impl Into<Change>) -> Result<Option<Root>> {
        let Ok(outcome) = self.change_announced(key, change.into(), |_| ready(Ok::<_, Infallible>(()))).await;
        outcome
    }

    /// Like [`Self::change`], but each request is sent only once `announce` has accepted its name, with which others
    /// can [`Self::cancel`] it. A further request is announced only after the last has failed for certain.
    pub async fn change_announced<E, Announcing: Future<Output = Result<(), E>>>(
        &self,
        key: &Key,
        mut change: Change,
        announce: impl Fn(RequestName) -> Announcing,
    ) -> Result<Result<Option<Root>>, E> {
        let session = Session::new(self);
        match &change.action {
            Action::Retain(retention) => self.gateways.saw_epoch(retention.receipt.epoch),
            _ => {
                if let Err(error) = session.hello().await {
                    return Ok(Err(error));
                }
            }
        }
        let mut tries = 1;
        loop {
            let name = RequestName::fresh(self);
            announce(name).await?;
            match write_named(&session, key, name, || change.clone()).await {
                Err(error) if error.is_expired() && tries < MAX_TRIES => tries += 1,
                outcome => return Ok(outcome),
            }
            if let Err(error) = refresh(&session, &mut change).await {
                return Ok(Err(error));
            }
        }
    }

    /// Returns the version that a request of this token has written, or else makes sure that it never writes one. The
    /// grid answers all requests of one name alike (R2), so this sends one that cannot succeed.
    pub async fn cancel(&self, key: &Key, name: RequestName) -> Result<Option<Root>> {
        let none = Version(u64::MAX);
        let deletion = RootRequest::new(name.id, name.epoch, key.clone(), Deletion::Only(none));
        let request = &RootRequest { only_if: Some(Condition::Newest(none)), ..deletion };
        match Session::new(self)
            .call(|gateway| async move { gateway.commit(Vec::new(), request.clone(), &|| true).await })
            .await
        {
            Err(Error::Refused(api::Error::Conflict | api::Error::NeverApplied)) => Ok(None),
            outcome => outcome,
        }
    }

    pub async fn list_page(&self, request: &ListRequest) -> Result<Listing> {
        Session::new(self).call(|gateway| async move { gateway.list(request.clone()).await }).await
    }

    /// Returns the given version of the key, or its newest version for `None`.
    pub async fn look_up(&self, key: &Key, version: Option<Version>) -> Result<Root> {
        look_up(&Session::new(self), key, version).await
    }

    /// Fails if `newest`, which a lookup or a listing has given as its key's newest version, is
    /// [contested](Root::is_contested). The error names both.
    pub async fn confirm_as_newest(&self, newest: &Root, last_known: bool) -> Result<()> {
        if !newest.is_contested() {
            return Ok(());
        }
        let all =
            self.pages_of(newest.key.clone(), ListRequest { all_versions: true, last_known, ..Default::default() });
        let all: Vec<_> = all.try_filter(|root| ready(root.domain == newest.domain)).try_collect().await?;
        let stored = all.iter().find(|root| root.id == newest.id).unwrap_or(newest);
        match api::precedence::rival_of(stored, all.iter()) {
            Some(rival) => Err(Error::Refused(api::Error::unordered(newest, rival))),
            None => Ok(()),
        }
    }

    /// The key's newest version in this client's own domain, which is the version that a put would follow.
    pub async fn newest_own(&self, key: &Key) -> Result<Option<Root>> {
        newest_own(&Session::new(self), key).await
    }

    /// The time by which versions of `key` are dated, in milliseconds since 1970.
    pub async fn time_ms(&self, key: &Key) -> Result<u64> {
        Ok(self.time(key).await?.time_ms)
    }

    /// That time as the grid has signed it, for [`crate::PutOptions::began`].
    pub async fn time(&self, key: &Key) -> Result<SignedTime> {
        Ok(self.grid_time(key).await?.signed)
    }

    /// Like [`Self::time`], for a backup that has `started` already. An answer that was slow may have been given at any
    /// time meanwhile, so it asks again. The start that this proves is never before the true one.
    pub async fn time_of_start(&self, key: &Key, started: Instant) -> Result<SignedTime> {
        let mut tries = 1;
        loop {
            let asked = Instant::now();
            let late_ms = (asked - started).saturating_sub(START_SLACK).as_millis() as u64;
            let time = SignedTime { late_ms, ..self.time(key).await? };
            if asked.elapsed() < START_SLACK || tries == MAX_TRIES {
                return Ok(time);
            }
            tries += 1;
        }
    }

    /// Also has the time by which the locks of `key` end.
    pub async fn grid_time(&self, key: &Key) -> Result<GridTime> {
        Session::new(self).call(|gateway| async move { gateway.time(key.clone()).await }).await
    }

    /// See [`api::BlockApi::ticket`].
    pub async fn ticket(&self, key: &Key) -> Result<RootTicket> {
        Session::new(self).call(|gateway| async move { gateway.ticket(key.clone()).await }).await
    }

    /// See [`api::BlockApi::void_tickets`].
    pub async fn void_tickets(&self) -> Result<()> {
        Session::new(self).call(|gateway| async move { gateway.void_tickets().await }).await
    }

    /// The backups that a new version of `key` may build on, the likeliest first. The first may be unfinished.
    pub async fn bases(&self, key: &Key) -> Result<Vec<Root>> {
        Session::new(self).call(|gateway| async move { gateway.bases(key.clone()).await }).await
    }

    /// The newest version, or all, of each key that begins with `prefix`, in the order of keys. A key's newest
    /// versions are in the order of their domains.
    pub fn list(&self, prefix: &str, all_versions: bool) -> impl Stream<Item = Result<Root>> + Send + use<> {
        self.pages(ListRequest { prefix: prefix.to_owned(), all_versions, ..ListRequest::default() })
    }

    /// Like [`Self::list`], for a listing that every client may make every night. See [`ListRequest::is_patient`].
    pub fn list_patiently(&self, prefix: &str, all_versions: bool) -> impl Stream<Item = Result<Root>> + Send + use<> {
        self.pages(ListRequest { prefix: prefix.to_owned(), all_versions, is_patient: true, ..ListRequest::default() })
    }

    /// The key's newest version in each domain, or all its versions. Only its own supernode is asked.
    pub fn list_one(&self, key: &Key, all_versions: bool) -> impl Stream<Item = Result<Root>> + Send + use<> {
        self.pages_of(key.clone(), ListRequest { all_versions, ..ListRequest::default() })
    }

    pub(crate) fn pages_of(&self, key: Key, request: ListRequest) -> impl Stream<Item = Result<Root>> + Send + use<> {
        let roots = self.pages(ListRequest { prefix: key.to_string(), for_one_key: true, ..request });
        roots.try_take_while(move |root| ready(Ok(root.key == key)))
    }

    /// What interrupted backups and copies have left under the keys that begin with `prefix`.
    pub fn list_unfinished(&self, prefix: &str) -> impl Stream<Item = Result<Root>> + Send + use<> {
        let prefix = prefix.to_owned();
        self.pages(ListRequest { prefix, all_versions: true, shelf: api::Shelf::Unfinished, ..ListRequest::default() })
    }

    /// Like [`Self::list`], with the risks of [`ListRequest::last_known`].
    pub fn list_last_known(&self, prefix: &str, all_versions: bool) -> impl Stream<Item = Result<Root>> + Send + use<> {
        self.pages(ListRequest { prefix: prefix.to_owned(), all_versions, last_known: true, ..ListRequest::default() })
    }

    /// Like [`Self::look_up`], with the risks of [`ListRequest::last_known`].
    pub async fn look_up_last_known(&self, key: &Key, version: Option<Version>) -> Result<Root> {
        let roots = self.list_key(key, version.is_some(), true).await?;
        let found = roots.into_iter().find(|root| version.is_none_or(|version| root.version == version));
        let what = version.map_or("backup named".into(), |version| format!("version {version} of"));
        let what = format!("the last known log has no {what} {key}");
        match found {
            Some(root) => Ok(root),
            None if self.abandoned().await?.iter().any(|it| it.had(key)) => {
                Err(Error::Refused(api::Error::not_found_or_abandoned(&what)))
            }
            None => Err(Error::Refused(api::Error::NotFound(what))),
        }
    }

    /// Every supernode that has ever been abandoned.
    pub async fn abandoned(&self) -> Result<Vec<api::Abandoned>> {
        Ok(Session::new(self).call(|gateway| async move { gateway.hello().await }).await?.abandoned)
    }

    /// All versions of one key. Only its own supernode is asked.
    pub async fn versions(&self, key: &Key, last_known: bool) -> Result<Vec<Root>> {
        self.list_key(key, true, last_known).await
    }

    async fn list_key(&self, key: &Key, all_versions: bool, last_known: bool) -> Result<Vec<Root>> {
        let request = ListRequest { all_versions, last_known, ..ListRequest::default() };
        let roots: Vec<_> = self.pages_of(key.clone(), request).try_collect().await?;
        if roots.iter().any(|root| root.domain != roots[0].domain) {
            let why = format!("several domains have a key named {key}; --domain chooses one");
            return Err(Error::Refused(api::Error::Invalid(why)));
        }
        Ok(roots)
    }

    /// Lists every live version, except those of unavailable supernodes.
    pub async fn list_reachable(&self) -> Result<Vec<Root>> {
        self.pages(ListRequest { all_versions: true, partial: true, ..ListRequest::default() }).try_collect().await
    }

    pub(crate) fn pages(&self, first: ListRequest) -> impl Stream<Item = Result<Root>> + Send + use<> {
        let pages = stream::try_unfold((Session::new(self), Some(first)), |(session, request)| async move {
            let Some(mut request) = request else { return Ok::<_, Error>(None) };
            let asked = &request;
            let page = session.call(|gateway| async move { gateway.list(asked.clone()).await }).await?;
            if request.shelf == api::Shelf::Versions && page.roots.iter().any(Root::is_unfinished) {
                return Err(Error::Broken("the grid has listed an unfinished backup as a version".into()));
            }
            let last = page.roots.last().filter(|_| page.more);
            let next = last.map(|last| request.resume_after(last)).map(|()| request);
            Ok(Some((stream::iter(page.roots.into_iter().map(Ok)), (session, next))))
        });
        pages.try_flatten()
    }

    pub async fn list_all(&self, prefix: &str, all_versions: bool) -> Result<Vec<Root>> {
        self.list_patiently(prefix, all_versions).try_collect().await
    }

    /// Deletes one version, or all current versions for `None`, and returns which. It is an error if there is none.
    pub async fn remove(&self, key: &Key, version: Option<Version>) -> Result<Deletion> {
        let found = self.look_up(key, version).await?.version;
        let delete = if version.is_some() { Deletion::Only(found) } else { Deletion::Through(found) };
        self.delete(key, delete).await?;
        Ok(delete)
    }

    /// Locks a version, or locks it for longer.
    pub async fn lock(&self, key: &Key, version: Version, until: Until) -> Result<Root> {
        let locked = self.change(key, Action::Lock { version, until }).await?;
        locked.ok_or_else(|| Error::InDoubt(api::Error::Unavailable("the grid named no version".into())))
    }

    /// Writes a deletion root for versions that the caller has seen.
    pub async fn delete(&self, key: &Key, delete: Deletion) -> Result<()> {
        self.send_deletion(key, delete.into()).await
    }

    /// Deletes `doomed` in favour of `successors`. See [`Displacement`]. After
    /// [`api::Error::Conflict`], list the versions and judge them again.
    pub async fn displace(&self, doomed: &[&Root], successors: &[&Root]) -> Result<()> {
        for displacement in Displacement::all_of(doomed, successors) {
            displacement.check(&doomed[0].key).map_err(Error::Refused)?;
            self.send_deletion(&doomed[0].key, displacement.into()).await?;
        }
        Ok(())
    }

    /// Sends a change that only deletes versions which it names, and so can be repeated if its outcome is unknown.
    pub async fn send_deletion(&self, key: &Key, deletion: Change) -> Result<()> {
        let (session, change) = (Session::new(self), || deletion.clone());
        let (mut failure, mut in_doubt) = (Error::EXPIRED, false);
        for _ in 0..MAX_TRIES {
            match session.hello().and_then(|_| write(&session, key, change)).await {
                Ok(_) => return Ok(()),
                Err(Error::Refused(api::Error::Expired)) => {}
                // A deletion names its versions, so it is safe to send again.
                Err(Error::InDoubt(api::Error::Expired)) => in_doubt = true,
                Err(error) => {
                    failure = error;
                    break;
                }
            }
        }
        Err(match failure {
            Error::Refused(cause) | Error::TimedOut(cause) if in_doubt => Error::InDoubt(cause),
            failure => failure,
        })
    }
}

/// An administrator's lookup also finds other domains' versions, which a put must neither build on nor replace.
pub(crate) async fn newest_own(session: &Session, key: &Key) -> Result<Option<Root>> {
    session.salt().await?;
    match look_up(session, key, None).await {
        Ok(newest) => Ok(session.has_salt(newest.salt).await?.then_some(newest)),
        Err(error) if error.is_not_found() => Ok(None),
        // Several domains have the key. A listing begins with the newest version in each domain.
        Err(Error::Refused(api::Error::Invalid(_))) => {
            let own = session.grid_info().await?.domain;
            let of_key = session.client.list_one(key, false);
            pin!(of_key.try_filter(|root| ready(root.domain == own))).try_next().await
        }
        Err(error) => Err(error),
    }
}

pub(crate) async fn look_up(session: &Session, key: &Key, version: Option<Version>) -> Result<Root> {
    let root = session.call(|gateway| async move { gateway.look_up(key.clone(), version).await }).await?;
    // A seal vouches for the key that its root names, and also holds for an unfinished root, which is no version.
    match root.key == *key && !root.is_unfinished() && version.is_none_or(|version| version == root.version) {
        true => Ok(root),
        false => Err(Error::Broken(format!(
            "the grid has answered with version {} of {:?}",
            root.version,
            root.key.as_str()
        ))),
    }
}

pub(crate) async fn ask_for(session: &Session, address: Address) -> Result<Option<Receipt>> {
    let answers = session.call(|gateway| async move { gateway.query(vec![address], QueryIntent::Find).await }).await?;
    Ok(answers.iter().filter_map(Answer::receipt).copied().find(|receipt| receipt.address == address))
}

/// Learns the present epoch, and gets the change a receipt of that epoch.
async fn refresh(session: &Session, change: &mut Change) -> Result<()> {
    session.hello().await?;
    if let Action::Retain(retention) = &mut change.action {
        let Retention { receipt, .. } = &mut **retention;
        *receipt = match change.blocks.is_empty() {
            true => ask_for(session, receipt.address).await?.ok_or(Error::EXPIRED)?,
            false => Receipt::blank(receipt.child(), session.client.gateways.epoch()),
        };
    }
    Ok(())
}

/// Sends one root request until it is answered. `change` is called for each attempt, so that it can pick up a renewed
/// receipt. It must never go back to an older one.
pub(crate) async fn write(session: &Session, key: &Key, change: impl FnMut() -> Change) -> Result<Option<Root>> {
    // The grid keeps no answers for an epoch that is long past, so a request that bore one could not be retried.
    if session.client.gateways.faults(POSTPONE_EVERY).is_none() {
        session.hello().await?;
    }
    write_named(session, key, RequestName::fresh(&session.client), change).await
}

async fn write_named(
    session: &Session,
    key: &Key,
    RequestName { id, epoch }: RequestName,
    mut change: impl FnMut() -> Change,
) -> Result<Option<Root>> {
    let client = &session.client;
    // The attempts that have been sent, and not refused for good.
    let open_attempts = &AtomicU64::new(0);
    let is_large = matches!(change().action, Action::Retain(it) if it.receipt.subtree.height.level() > 1);
    let leaves = WriteIntent::of(change().blocks.iter().filter(|block| block.children.is_empty()));
    let attempt = |gateway: Arc<dyn Gateway>| {
        open_attempts.fetch_add(1, Relaxed);
        let Change { action, only_if, ticket, blocks } = change();
        let request = RootRequest { only_if, ticket, ..RootRequest::new(id, epoch, key.clone(), action) };
        async move {
            let answer = gateway.commit(blocks, request, &|| true).await;
            open_attempts.fetch_sub(answer.as_ref().is_err_and(|error| !error.is_retryable()).into(), Relaxed);
            answer
        }
    };
    let writing = async {
        match Some(leaves).filter(|leaves| !leaves.addresses.is_empty()) {
            leaves if is_large => session.check(leaves, attempt).await,
            Some(leaves) => session.write(leaves, attempt).await,
            None => session.call(attempt).await,
        }
    };
    // Unlike a receipt, the request's epoch cannot be renewed. So its expiry is postponed while it is in flight, but
    // only for so many round trips once it is due. A request may be stuck, or be waiting for garbage collection itself.
    const POSTPONEMENTS: usize = 30;
    let postponing = async {
        let (session, mut left) = (Session::new(client), POSTPONEMENTS);
        while left > 0 {
            sleep(POSTPONE_EVERY).await;
            let is_heard = matches!(session.postpone(epoch).await, Ok(true));
            left -= usize::from(is_heard && client.gateways.epoch() > epoch);
        }
        std::future::pending().await
    };
    let outcome = tokio::select! {
        biased;
        outcome = writing => outcome,
        never = postponing => never,
    };
    let is_in_doubt = open_attempts.load(Relaxed) > 0;
    outcome.map_err(|error| match error {
        Error::TimedOut(cause) if is_in_doubt => Error::InDoubt(cause),
        // These are definite even after retries, because the grid would remember an attempt that took effect.
        Error::Refused(api::Error::Conflict | api::Error::Lost(_)) => error,
        Error::Refused(api::Error::NeverApplied) => Error::EXPIRED,
        // Any other refusal applies only to the last attempt, or to the call before it. An earlier one may have taken effect.
        Error::Refused(cause) if is_in_doubt => Error::InDoubt(cause),
        definite => definite,
    })
}
