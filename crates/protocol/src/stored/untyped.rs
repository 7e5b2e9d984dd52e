//! Roots as disk formats 5 to 9 store them, with marks in their metadata in place of plain fields. These types are only
//! read, and must never change.

use bytes::Bytes;
use gridvault_api::{
    Condition, Deletion, Grant, Key, Lock, RequestId, Retention, Root, RootRequest, Serial, Series, Version, VersionId,
    marks::unmark,
};
use gridvault_block::{Address, Domain, Epoch, Receipt, Salt};
use serde::{Deserialize, Serialize};

use super::ten::Amendment10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UntypedRequest {
    id: RequestId,
    epoch: Epoch,
    key: Key,
    retain: Option<(Receipt, Bytes)>,
    delete: Option<Deletion>,
    only_if: Option<Condition>,
    lock: Option<Lock>,
    held_until_ms: u64,
    amend: Option<Amendment10>,
}

impl From<UntypedRequest> for RootRequest {
    fn from(old: UntypedRequest) -> Self {
        let mut request = Self::blank(old.id, old.epoch, old.key);
        request.retain = old.retain.map(|(receipt, marked)| Retention::from_marks(receipt, marked));
        (request.delete, request.only_if, request.lock) = (old.delete, old.only_if, old.lock);
        (request.held_until_ms, request.amend) = (old.held_until_ms, old.amend.map(Into::into));
        request
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct UntypedRoot {
    key: Key,
    version: Version,
    address: Address,
    bytes: u64,
    time_ms: u64,
    metadata: Bytes,
    annotation: Bytes,
    domain: Domain,
    salt: Salt,
    token: Serial,
    locked_until_ms: u64,
    held_until_ms: u64,
}

impl From<UntypedRoot> for Root {
    fn from(old: UntypedRoot) -> Self {
        let (facts, metadata) = unmark(old.metadata);
        fill_in(Self {
            series: Series::of(&old.key, facts.kind),
            version: old.version,
            address: old.address,
            bytes: old.bytes,
            time_ms: old.time_ms,
            facts,
            metadata,
            annotation: old.annotation,
            domain: old.domain,
            salt: old.salt,
            token: old.token,
            locked_until_ms: old.locked_until_ms,
            held_until_ms: old.held_until_ms,
            ..Self::blank(old.key)
        })
    }
}

/// Sets the fields that an untyped root lacks. One peer may read a root from its log and another from a checkpoint, so
/// this uses nothing that only the log has, such as the request's id or the token's role.
pub(crate) fn fill_in(root: Root) -> Root {
    let Root { key, version, address, time_ms, salt, token, .. } = &root;
    let parts = [&salt.0[..], &address.0, &version.0.to_le_bytes(), &time_ms.to_le_bytes(), key.as_str().as_bytes()];
    let id = VersionId::from_parts("gridvault untyped version id", &parts);
    let (by_append, has_own_hold) = (*token != Grant::founder().serial, root.held_until_ms > 0);
    Root { id, began_ms: *time_ms, arrived_ms: *time_ms, by_append, has_own_hold, ..root }
}

#[cfg(test)]
mod tests {
    use gridvault_block::Height;

    use gridvault_api::{Kind, Role};
    use gridvault_block::Subtree;

    use super::*;
    use crate::{
        manifest::{Record, Stamp},
        state::{Outcome, Roots, tests::Chain},
    };

    /// Decodes what has the layout of `fields`, which spell a type of format 9 out.
    fn decoded<T: serde::de::DeserializeOwned>(fields: impl Serialize) -> T {
        postcard::from_bytes(&postcard::to_stdvec(&fields).unwrap()).unwrap()
    }

    #[test]
    fn an_untyped_root_is_the_same_from_a_log_and_from_a_checkpoint() {
        let marked = [&b"incomplete gridvault directory 1\0gvorder"[..], &[1; 24]].concat();
        let (address, subtree, none) = (Address([7; 32]), Subtree { height: Height(1), bytes: 99 }, None::<u8>);
        let receipt = Receipt { address, domain: Domain::SHARED, subtree, epoch: Epoch::FIRST, mac: [0; 16] };
        let request = ([3u8; 16], 1u64, "home", Some((receipt, &marked)), none, none, none, 0u64, none);
        let by = Grant { serial: Serial(5), role: Role::Write, ..Grant::founder() };
        let stamp = Stamp { by: by.clone().into(), time_ms: 1234, ..Stamp::default() };
        let mut chain = Chain::new();
        let Outcome::Rooted(Some(root)) = chain.append([decoded::<Record>((4u8, request, stamp))]).remove(0) else {
            panic!("the request was refused");
        };
        assert_eq!((root.facts.kind, root.is_incomplete()), (Kind::Directory, true));
        assert_eq!((&root.metadata[..], root.facts.order.is_some()), (&b"gridvault directory 1"[..], true));
        assert_eq!((root.began_ms, root.by_append), (1234, true));
        assert_eq!(root.variable_bytes(), "home".len() + marked.len());

        let old = ("home", 1u64, address, 99u64, 1234u64, &marked, "", 0u32, [0u8; 16], 5u32, 0u64, 0u64);
        let mut roots = Roots::default();
        roots.restore(decoded((0u8, "home", 1u64, 0u64)));
        roots.restore(decoded((1u8, old)));
        roots.restore(decoded((4u8, ("home", 5u32, [3u8; 16]), 1u64, (5u32, true), 0u64, 0u8, Some(old))));
        assert_eq!(roots.look_up(&by, &root.key, None), Some(&root));
        let retry = RootRequest::from(decoded::<UntypedRequest>(request));
        assert_eq!(roots.requests.answer(&retry, &by), Some(&Ok(Some(root))));
    }
}
