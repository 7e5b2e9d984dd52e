//! What the grid remembers of the backups that a new one follows, and the guard against a forgotten secret.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::try_join3;
use gridvault_api::{self as api, AdminCommand, AdminReply, Key, Kind, Sealer, Series, Steps, Trail};

use crate::{Client, Error, Result};

impl Client {
    pub async fn trail(&self, trail: Trail) -> Result<Steps> {
        match self.execute(AdminCommand::ReadTrail(trail)).await? {
            AdminReply::Steps(steps) => Ok(steps),
            _ => Err(Error::Refused(api::Error::Invalid("the grid did not answer with a trail".into()))),
        }
    }

    /// The trail of the `stated` series, or else of the key's. It is empty if that series has no other key.
    pub async fn trail_of_series(&self, key: &Key, stated: Option<&Series>) -> Result<Steps> {
        match stated.cloned().or(Some(Series::of(key, Kind::Stream)).filter(|series| series.as_key() != key)) {
            Some(series) => self.trail(Trail::Series(series)).await,
            None => Ok(Steps::default()),
        }
    }

    /// Tells the grid that plain text is meant, so that other tokens' secrets hold up no later backup of this one.
    pub async fn mean_plain_text(&self, key: &Key) -> Result<()> {
        self.execute(AdminCommand::BeginPlain { key: key.clone(), is_meant: true }).await.map(drop)
    }

    /// For a plain backup of `key`. It is refused if this token has ever sealed a backup. A token's first is also refused if
    /// another that could write this key has, and any if the last backup of its key or its series is sealed. It times out unless
    /// all that is known.
    pub async fn refuse_forgotten_secret(&self, key: &Key, stated: Option<&Series>) -> Result<()> {
        let refusal = |evidence: String| {
            let why = "but this backup has no --secret; if plain text is meant, pass --unsealed";
            Err(Error::Refused(api::Error::Denied(format!("{evidence}, {why}"))))
        };
        let of_token = async {
            match self.execute(AdminCommand::BeginPlain { key: key.clone(), is_meant: false }).await? {
                AdminReply::HasSealed(None) => Ok(()),
                // At its other site, this client is not new.
                AdminReply::HasSealed(Some(Sealer::OtherToken)) if self.is_known_as_plain().await? => {
                    self.mean_plain_text(key).await
                }
                AdminReply::HasSealed(Some(Sealer::OtherToken)) => {
                    refusal("this token is new, and a backup of another that may write this key is sealed".into())
                }
                _ => refusal("an earlier backup of this token is sealed".into()),
            }
        };
        let is_key_in_reach = AtomicBool::new(false);
        let of_key = async {
            let sealed = self.newest_own(key).await?.filter(|root| root.facts.seal.is_some());
            is_key_in_reach.store(true, Relaxed);
            sealed.map_or(Ok(()), |root| refusal(format!("version {} is sealed", root.version)))
        };
        let of_series = async {
            let sealed = self.trail_of_series(key, stated).await?.newest().filter(|step| step.is_sealed).cloned();
            sealed.map_or(Ok(()), |step| refusal(format!("the last of its series, {:?}, is sealed", step.key.as_str())))
        };
        try_join3(of_token, of_key, of_series).await.map(drop).map_err(|error| match error {
            // Without the key's own supernode, no flag would help.
            Error::TimedOut(cause) if is_key_in_reach.load(Relaxed) => Error::TimedOut(api::Error::Unavailable(
                format!("it has not said whether this backup needs a secret, which --unsealed does not ask: {cause}"),
            )),
            error => error,
        })
    }
}
