//! Conversions of root requests. On the wire each part of an action is a field of its own, and few of their combinations
//! mean anything.

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::{
    Action, Amendment, Condition, Deletion, Error, Kind, RequestId, Result, Retention, RootRequest, RootTicket, Until,
    Version,
};
use gridvault_block::Epoch;

use crate::{
    convert::{Wire, exactly},
    proto::{self, write_root_request::Delete},
};

impl Wire for RootRequest {
    type Message = proto::WriteRootRequest;

    fn encode(self) -> proto::WriteRootRequest {
        let locked = if let Action::Lock { version, .. } = self.action { Some(version) } else { None };
        proto::WriteRootRequest {
            id: Bytes::copy_from_slice(&self.id.0),
            epoch: self.epoch.0,
            key: self.key.to_string(),
            retain: self.retention().cloned().encode(),
            lock: self.lock().map(|until| (locked, until).encode()),
            held_until_ms: self.retention().map_or(0, |retention| retention.held_until_ms),
            amend: self.amendment().cloned().encode(),
            ticket: self.ticket.map(|ticket| ticket.0),
            delete: self.deletion().map(|delete| match delete {
                Deletion::Only(version) => Delete::Only(version.0),
                Deletion::Through(version) => Delete::Through(version.0),
                Deletion::Unfinished(number) => Delete::Unfinished(number.0),
            }),
            only_if_newest: self.only_if.map(|condition| match condition {
                Condition::Absent => 0,
                Condition::Newest(newest) | Condition::Annotated { newest, .. } => newest.0,
            }),
            only_if_annotated: match self.only_if {
                Some(Condition::Annotated { version, hash, .. }) => {
                    Some(proto::Annotated { version: version.0, hash: Bytes::copy_from_slice(&hash) })
                }
                _ => None,
            },
            displace: if let Action::Displace(displacement) = self.action { Some(displacement.encode()) } else { None },
        }
    }

    fn decode(mut request: proto::WriteRootRequest) -> Result<Self> {
        Ok(Self {
            action: take_action(&mut request)?,
            id: RequestId(exactly(&request.id, "a request's id")?),
            epoch: Epoch(request.epoch),
            key: request.key.try_into()?,
            refusal: None,
            ticket: request.ticket.map(RootTicket),
            only_if: match (request.only_if_newest, request.only_if_annotated) {
                (newest, None) => newest.map(|newest| Condition::still((newest > 0).then_some(Version(newest)))),
                (Some(newest), Some(proto::Annotated { version, hash })) => Some(Condition::Annotated {
                    newest: Version(newest),
                    version: Version(version),
                    hash: exactly(&hash, "an annotation's hash")?,
                }),
                (None, Some(_)) => return Err(Error::Invalid("only_if_annotated goes with only_if_newest".into())),
            },
        })
    }
}

fn take_action(request: &mut proto::WriteRootRequest) -> Result<Action> {
    let invalid = |why: &str| Err(Error::Invalid(why.into()));
    let knows_proof = request.retain.iter().flat_map(|it| &it.facts).any(|facts| facts.awaits_source.is_some());
    let retain: Option<Retention> = Wire::decode(request.retain.take())?;
    if !knows_proof && retain.as_ref().is_some_and(|it| it.facts.origin.is_some()) {
        return invalid("this client would copy an unproved version as a good one; upgrade the client");
    }
    let lock: Option<(Option<Version>, Until)> = Wire::decode(request.lock.take())?;
    let delete = request.delete.map(|delete| match delete {
        Delete::Only(version) => Deletion::Only(Version(version)),
        Delete::Through(version) => Deletion::Through(Version(version)),
        Delete::Unfinished(number) => Deletion::Unfinished(Version(number)),
    });
    if request.held_until_ms > 0 && retain.is_none() {
        return invalid("a hold goes with a retention, or is set by an amendment");
    }
    let amend: Option<Amendment> = Wire::decode(request.amend.take())?;
    match (retain, delete, lock, amend, Wire::decode(request.displace.take())?) {
        (Some(mut retention), replaces, None | Some((None, _)), None, None) => {
            // Such a client does not say whether it has read a pipe, except by refusing to replace anything then.
            let is_an_old_put = !knows_proof && retention.facts.kind == Kind::Stream && retention.facts.order.is_some();
            retention.facts.is_unproved |= is_an_old_put && replaces.is_none();
            let (lock, held_until_ms) = (lock.map(|(_, until)| until), request.held_until_ms);
            Ok(Retention { replaces, lock, held_until_ms, ..retention }.into())
        }
        (None, Some(deletion), None, None, None) => Ok(Action::Delete(deletion)),
        (None, None, Some((Some(version), until)), None, None) => Ok(Action::Lock { version, until }),
        (None, None, None, Some(amendment), None) => Ok(Action::Amend(amendment)),
        (None, None, None, None, Some(displacement)) => Ok(Action::Displace(displacement)),
        (None, Some(Deletion::Only(only)), None, Some(release), None) if only == release.version => {
            Ok(Action::ReleaseAndDelete(release))
        }
        (.., Some(_)) => invalid("a displacement comes alone"),
        (.., Some(_), _) => {
            invalid("an amendment comes alone, or only lifts the hold on the one version that is deleted")
        }
        (_, _, Some(_), ..) => invalid("a lock goes with a retention, or names a version and comes alone"),
        _ => invalid("a root request must retain, delete or lock"),
    }
}

/// The version to lock, if it is not the new one, and the lock's end.
impl Wire for (Option<Version>, Until) {
    type Message = proto::Lock;

    fn encode(self) -> proto::Lock {
        let until = match self.1 {
            Until::After(length) => proto::lock::Until::AfterMs(length.as_millis().try_into().unwrap_or(u64::MAX)),
            Until::At { time_ms } => proto::lock::Until::AtMs(time_ms),
        };
        proto::Lock { version: self.0.map(|version| version.0), until: Some(until) }
    }

    fn decode(lock: proto::Lock) -> Result<Self> {
        let until = match lock.until.ok_or_else(|| Error::Invalid("a lock's end is missing".into()))? {
            proto::lock::Until::AfterMs(length) => Until::After(Duration::from_millis(length)),
            proto::lock::Until::AtMs(time_ms) => Until::At { time_ms },
        };
        Ok((lock.version.map(Version), until))
    }
}

#[cfg(test)]
mod tests {
    use gridvault_api::{Displacement, Origin, Root};
    use gridvault_block::{Address, Child, Receipt, Subtree};

    use super::*;

    #[test]
    fn a_client_that_knows_no_proof_is_told_by_its_displacements_and_copies() {
        let key: gridvault_api::Key = "db".parse().unwrap();
        let encoded = |action: Action| RootRequest::new(RequestId([1; 16]), Epoch(1), key.clone(), action).encode();
        let receipt = Receipt::blank(Child { address: Address([0; 32]), subtree: Subtree::leaf(0) }, Epoch(1));
        for (is_old, is_copied) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut message = encoded(Displacement { is_copied, ..Displacement::default() }.into());
            message.displace.as_mut().unwrap().weighs_proof &= !is_old;
            let request = RootRequest::decode(message).unwrap();
            assert_eq!(request.displacement().unwrap().ignores_proof, is_old && !is_copied);

            let mut retention = Retention::of(receipt);
            let id = Root::blank(key.clone()).id;
            let origin = Origin { grid: 1, id, version: Version(1), began_ms: 1, time_ms: 2 };
            retention.facts.origin = is_copied.then(|| origin.into());
            let mut message = encoded(retention.into());
            message.retain.as_mut().unwrap().facts.as_mut().unwrap().awaits_source.take_if(|_| is_old);
            assert_eq!(RootRequest::decode(message).is_err(), is_old && is_copied);
        }
    }

    #[test]
    fn r25_a_stream_is_unproved_if_its_client_could_not_have_said_so() {
        let receipt = Receipt::blank(Child { address: Address([0; 32]), subtree: Subtree::leaf(0) }, Epoch(1));
        let order = Some(gridvault_api::WriteOrder { epoch: Epoch(1), boot: 1, uptime_ms: 1 });
        let is_unproved = |order, replaces, as_sent: fn(&mut proto::Retention)| {
            let mut retention = Retention { replaces, ..Retention::of(receipt) };
            retention.facts.order = order;
            let mut message = RootRequest::new(RequestId([1; 16]), Epoch(1), "db".parse().unwrap(), retention).encode();
            as_sent(message.retain.as_mut().unwrap());
            RootRequest::decode(message).unwrap().retention().unwrap().facts.is_unproved
        };
        let without_proof: fn(&mut proto::Retention) = |it| it.facts.as_mut().unwrap().awaits_source = None;
        assert!(!is_unproved(order, None, |_| ()));
        assert!(is_unproved(order, None, without_proof));
        assert!(is_unproved(order, None, |it| it.facts = None));
        assert!(!is_unproved(order, Some(Deletion::Through(Version(1))), without_proof));
        // As the example in Python writes it.
        assert!(!is_unproved(None, None, |it| it.facts = None));
    }

    #[test]
    fn of_all_combinations_of_fields_only_the_documented_are_accepted_and_those_lose_nothing() {
        let root = Root { version: Version(3), ..Root::blank("db".parse().unwrap()) };
        let receipt = Receipt::blank(Child { address: Address([0; 32]), subtree: Subtree::leaf(0) }, Epoch(1));
        let blank = RootRequest::new(RequestId([1; 16]), Epoch(1), root.key.clone(), Deletion::of(&root)).encode();
        let lock = |version| (version, Until::At { time_ms: 5 }).encode();
        let mut accepted = Vec::new();
        for bits in 0..1 << 7 {
            let fields =
                String::from_iter("rdlLaph".chars().zip(0..).filter(|(_, bit)| bits >> bit & 1 == 1).map(|it| it.0));
            let has = |field| fields.contains(field);
            let message = proto::WriteRootRequest {
                retain: has('r').then(|| Retention::of(receipt).encode()),
                delete: blank.delete.filter(|_| has('d')),
                lock: (has('l') || has('L')).then(|| lock(has('L').then_some(root.version))),
                amend: has('a').then(|| Amendment::hold(&root, 0).encode()),
                displace: has('p').then(|| Box::new(Displacement::default()).encode()),
                held_until_ms: has('h').into(),
                ..blank.clone()
            };
            match RootRequest::decode(message.clone()) {
                Ok(request) => {
                    assert_eq!(request.encode(), message);
                    accepted.push(fields.replace("lL", "L"));
                }
                Err(error) => assert!(matches!(error, Error::Invalid(_)), "{fields}"),
            }
        }
        accepted.dedup();
        // Retain, delete, lock the new version, Lock an old one, amend, displace, hold.
        assert_eq!(accepted, ["r", "d", "rd", "rl", "rdl", "L", "a", "da", "p", "rh", "rdh", "rlh", "rdlh"]);
    }
}
