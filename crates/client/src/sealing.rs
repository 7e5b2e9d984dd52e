//! What a client does with its secret: it seals each version that it writes, and reads only those whose seal holds.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use gridvault_api::{self as api, Key, Retention, Root, Serial};
use gridvault_block::Salt;
use gridvault_seal::{BadSeal, Packer, Secret, Unsealed};

use crate::{Client, Error, Result};

/// A client's secret, and whom it believes.
#[derive(Clone, Debug)]
pub struct Sealing {
    pub secret: Arc<Secret>,
    /// The client's own token, if the grid has tokens. A list of ids is believed only in a version that this token wrote.
    /// Another holder of the secret could otherwise have every later backup name a block of rubbish.
    pub token: Option<Serial>,
    /// Also read versions that have no seal.
    ///
    /// Off by default, since a grid could then pass off whatever it likes. Set it to read backups that are older than the
    /// secret (journal 1201).
    pub reads_unsealed: bool,
}

impl From<BadSeal> for Error {
    fn from(bad: BadSeal) -> Self {
        match bad {
            BadSeal::Forged => Self::Broken(bad.to_string()),
            _ => Self::Refused(api::Error::Denied(bad.to_string())),
        }
    }
}

impl Client {
    /// A client with another secret, or none, that shares this client's connection.
    pub fn with_sealing(&self, sealing: Option<Sealing>) -> Self {
        Self { sealing, ..self.clone() }
    }

    /// A client that believes the lists of ids in the plain versions that its own token has written. Without them and its
    /// cache, it must send again each leaf that is stored as a delta.
    pub fn with_own_token(&self, own_token: Option<Serial>) -> Self {
        Self { own_token, ..self.clone() }
    }

    pub fn secret(&self) -> Option<&Arc<Secret>> {
        self.sealing.as_ref().map(|sealing| &sealing.secret)
    }

    /// Fails unless this client may read the version. Every read makes this check. `None` if the version is not sealed.
    pub fn unseal(&self, root: &Root) -> Result<Option<Unsealed>, BadSeal> {
        match (&self.sealing, &root.facts.seal) {
            (None | Some(Sealing { reads_unsealed: true, .. }), None) => Ok(None),
            (None, Some(seal)) => Err(BadSeal::NoSecret(Secret::shorten(seal.secret))),
            (Some(sealing), _) => sealing.secret.unseal(root).map(Some),
        }
    }

    /// The metadata of a version whose leaves a backup of this client may take over: both must be plain, or have one secret.
    pub fn metadata_to_build_on(&self, root: &Root) -> Option<Bytes> {
        match self.unseal(root).ok()? {
            Some(unsealed) => Some(unsealed.metadata),
            None => self.sealing.is_none().then(|| root.metadata.clone()),
        }
    }

    /// Whether a backup of this client may have any leaf in common with `root`.
    pub(crate) fn may_share_leaves(&self, root: &Root) -> bool {
        root.facts.seal.as_ref().map(|seal| seal.secret) == self.secret().map(|secret| secret.name())
    }

    /// A client that packs and opens leaves as the writer of `root` did.
    pub(crate) fn like_writer_of(&self, root: &Root) -> Result<Self, BadSeal> {
        Ok(self.with_sealing(self.unseal(root)?.and(self.sealing.clone())))
    }

    /// Healing sends leaves, so a client with a secret heals no plain version.
    pub(crate) fn may_heal(&self, root: &Root) -> Result<()> {
        if self.sealing.is_some() && root.facts.seal.is_none() {
            return Err(Error::Refused(api::Error::Denied(
                "that version is not sealed; heal it without a secret".into(),
            )));
        }
        Ok(self.unseal(root).map(drop)?)
    }

    /// The grid would refuse plain leaves too, but only once they had been sent.
    pub(crate) fn may_store(&self) -> Result<()> {
        match self.sealing.is_none() && self.gateways.faults(Duration::MAX).is_some_and(|it| it.requires_secret) {
            true => Err(Error::Refused(api::Error::needs_secret())),
            false => Ok(()),
        }
    }

    pub(crate) fn believes_lists_of(&self, root: &Root) -> bool {
        let believes =
            |it: &Sealing| it.token.is_none_or(|own| self.has_written(root, own)) && it.secret.unseal(root).is_ok();
        let is_own = self.own_token.is_some_and(|own| self.has_written(root, own));
        self.sealing.as_ref().map_or(is_own && root.facts.has_deltas && root.facts.seal.is_none(), believes)
    }

    pub(crate) fn packer(&self, salt: Salt) -> Packer {
        Packer { salt, secret: self.secret().cloned() }
    }

    /// Seals a new version of `key`, if this client has a secret, and signs it if it has a standby.
    pub(crate) fn seal(&self, key: &Key, salt: Salt, time_ms: u64, retention: Retention) -> Retention {
        let Some(secret) = self.secret() else { return self.sign(key, salt, retention) };
        let Retention { receipt, facts, metadata, .. } = retention;
        let (address, bytes) = (receipt.address, receipt.subtree.bytes);
        let mut root = Root { salt, address, bytes, facts, metadata, ..Root::blank(key.clone()) };
        secret.seal(&mut root, time_ms);
        self.sign(key, salt, Retention { facts: root.facts, metadata: root.metadata, ..retention })
    }
}
