//! Keeps a request from acting on what has come after it (R2).
//!
//! A client whose request stalls repeats it at another endpoint, and goes on. So each change that a request makes is either
//! prompt, and bears a ticket that soon lapses, or shows that its key has not changed since, and is conditional on that.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use futures::try_join;
use gridvault_api::{Action, Condition, GridTime, Key, Level, ListRequest, RootTicket, Shelf, Version};
use gridvault_client::{Change, Client};
use s3s::{S3Error, S3Result, s3_error};

use crate::{caller::Caller, errors::InS3Terms, vigil::SAME_CLOCK_MS};

/// No client gives a request up so soon.
const PROMPT: Duration = Duration::from_secs(2);

impl Caller {
    /// The change, such that it does nothing if it lands late. Fails if the request has been overtaken already. Call it for each
    /// attempt, after reading what that rests on.
    pub async fn fenced(&self, key: &Key, mut change: Change) -> S3Result<Change> {
        let client = if key.is_reserved() { &self.records_client } else { &self.client };
        let ticket = match change.ticket {
            Some(ticket) => ticket,
            None => client.ticket(key).await.s3()?,
        };
        if self.sent.elapsed() < PROMPT {
            return Ok(Change { ticket: Some(self.lapsing(ticket)), ..change });
        }
        // No date tells when tags or holds were last changed.
        if matches!(&change.action, Action::Amend(it) | Action::ReleaseAndDelete(it) if !it.was.is_empty()) {
            return Err(overtaken());
        }
        let newest = client.look_up(key, None).await.if_found()?;
        let deletions = deletions_after(client, key, newest.as_ref().map(|it| it.version)).await?;
        let dates = Vec::from_iter(newest.iter().flat_map(|it| [it.time_ms, it.arrived_ms]).chain(deletions));
        if !dates.is_empty() {
            let time = client.grid_time(key).await.s3()?;
            // The client's last write may be dated just before this request, and no later one that soon after it.
            if dates.iter().any(|&it| is_within_the_last(self.sent.elapsed() - PROMPT / 2, it, time)) {
                return Err(overtaken());
            }
        }
        change.only_if.get_or_insert(Condition::still(newest.map(|it| it.version)));
        Ok(change)
    }

    /// A leader of the last release would take a ticket that lapses for a void one.
    pub fn lapsing(&self, ticket: RootTicket) -> RootTicket {
        if Level(self.grid_level.load(Relaxed)) >= Level::THIRTEEN { ticket.lapsing() } else { ticket }
    }
}

fn overtaken() -> S3Error {
    s3_error!(ServiceUnavailable, "this request was held up, and a later one may have overtaken it; send it again")
}

/// When the key's versions that were newer than `newest` have been deleted.
pub async fn deletions_after(client: &Client, key: &Key, newest: Option<Version>) -> S3Result<Vec<u64>> {
    let of_shelf = async |shelf| {
        let after = newest.map(|it| (key.clone(), it));
        let (prefix, mut last_ms) = (key.to_string(), None);
        let mut request =
            ListRequest { prefix, all_versions: true, for_one_key: true, after, shelf, ..Default::default() };
        loop {
            let page = client.list_page(&request).await.s3()?;
            last_ms = last_ms.max(page.roots.iter().filter(|it| it.key == *key).map(|it| it.time_ms).max());
            match page.roots.last().filter(|last| page.more && last.key == *key) {
                Some(last) => request.resume_after(last),
                None => return Ok::<_, S3Error>(last_ms),
            }
        }
    };
    let (originals, copies) = try_join!(of_shelf(Shelf::DeletedOriginals), of_shelf(Shelf::DeletedCopies))?;
    Ok(originals.into_iter().chain(copies).collect())
}

/// By any account of the time, since the wall clocks may have been set meanwhile. A date in the future tells nothing.
fn is_within_the_last(length: Duration, date_ms: u64, time: GridTime) -> bool {
    let since = |now_ms: u64| now_ms.saturating_sub(length.as_millis() as u64)..=now_ms.saturating_add(SAME_CLOCK_MS);
    [time.earliest_ms, time.latest_ms].into_iter().any(|now_ms| since(now_ms).contains(&date_ms))
}
