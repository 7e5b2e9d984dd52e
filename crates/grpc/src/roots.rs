//! Conversions of roots. On the wire a root has both its facts and their marks, since a peer may know only the marks.

use bytes::Bytes;
use gridvault_api::{
    Behind, Completeness, Day, Digest, Displacement, Doubt, Error, Facts, GridTime, Key, Kind, Neighbours, Origin,
    Result, Retention, Root, Seal, Serial, Series, SignedTime, Version, VersionId, VersionName, WriteOrder, marks,
};
use gridvault_block::{Domain, Epoch};

use crate::{
    convert::{Wire, exactly, required},
    proto,
};

impl Wire for Root {
    type Message = proto::Root;

    fn encode(self) -> proto::Root {
        let (facts, metadata) = (self.facts, self.metadata).encode();
        proto::Root {
            key: self.key.to_string(),
            series: self.series.to_string(),
            version: self.version.0,
            id: Bytes::copy_from_slice(&self.id.0),
            address: self.address.encode(),
            subtree_bytes: self.bytes,
            time_ms: self.time_ms,
            began_ms: self.began_ms,
            facts,
            metadata,
            annotation: self.annotation,
            domain: self.domain.0,
            salt: self.salt.encode(),
            token: self.token.0,
            by_append: self.by_append,
            locked_until_ms: self.locked_until_ms,
            held_until_ms: self.held_until_ms,
            has_own_hold: self.has_own_hold,
            was_locked_later: self.was_locked_later,
            was_locked_on_arrival: self.was_locked_on_arrival,
            arrived_ms: self.arrived_ms,
            behind: self.behind.map(|Behind { version, rank }| proto::Behind { version: version.0, rank }),
        }
    }

    fn decode(root: proto::Root) -> Result<Self> {
        let (id, began_ms) = match root.facts {
            Some(_) => (VersionId(exactly(&root.id, "a version's id")?), root.began_ms),
            None => (VersionId::default(), root.time_ms),
        };
        let (facts, metadata): (Facts, _) = Wire::decode((root.facts, root.metadata))?;
        let key = root.key.try_into()?;
        Ok(Self {
            series: stated_series(&root.series)?.unwrap_or_else(|| Series::of(&key, facts.kind)),
            key,
            version: Version(root.version),
            id,
            address: Wire::decode(root.address)?,
            bytes: root.subtree_bytes,
            time_ms: root.time_ms,
            began_ms,
            facts,
            metadata,
            annotation: root.annotation,
            domain: Domain(root.domain),
            salt: Wire::decode(root.salt)?,
            token: Serial(root.token),
            by_append: root.by_append,
            locked_until_ms: root.locked_until_ms,
            held_until_ms: root.held_until_ms,
            has_own_hold: root.has_own_hold,
            was_locked_later: root.was_locked_later,
            was_locked_on_arrival: root.was_locked_on_arrival,
            arrived_ms: root.arrived_ms,
            behind: root.behind.map(|proto::Behind { version, rank }| Behind { version: Version(version), rank }),
        })
    }
}

/// What it replaces, its lock and its hold are fields of its request's message.
impl Wire for Retention {
    type Message = proto::Retention;

    fn encode(self) -> proto::Retention {
        let (facts, metadata) = (self.facts, self.metadata).encode();
        proto::Retention {
            receipt: Some(self.receipt.encode()),
            series: self.series.map(|series| series.to_string()).unwrap_or_default(),
            facts,
            metadata,
            began: self.began.encode(),
            salt: self.salt.encode(),
            annotation: self.annotation,
            older_neighbour: self.neighbours.older.0,
            newer_neighbour: self.neighbours.newer.0,
        }
    }

    fn decode(retention: proto::Retention) -> Result<Self> {
        // Copied, since a root lives long, and a slice would keep the whole of the request's buffer alive with it.
        let (facts, metadata) = Wire::decode((retention.facts, Bytes::copy_from_slice(&retention.metadata)))?;
        let receipt = required(retention.receipt, "a retention's receipt")?;
        Ok(Self {
            series: stated_series(&retention.series)?,
            facts,
            metadata,
            began: Wire::decode(retention.began)?,
            salt: Wire::decode(retention.salt)?,
            annotation: Bytes::copy_from_slice(&retention.annotation),
            neighbours: Neighbours {
                older: Version(retention.older_neighbour),
                newer: Version(retention.newer_neighbour),
            },
            ..Self::of(receipt)
        })
    }
}

fn stated_series(name: &str) -> Result<Option<Series>> {
    (!name.is_empty()).then(|| name.parse()).transpose()
}

/// A version's facts and its metadata.
impl Wire for (Facts, Bytes) {
    type Message = (Option<proto::Facts>, Bytes);

    fn encode(self) -> Self::Message {
        let (facts, metadata) = self;
        let (marked, place) = marks::marked(&facts, &metadata);
        let kind = match facts.kind {
            Kind::Stream => proto::Kind::Stream,
            Kind::Directory => proto::Kind::Directory,
            Kind::Object => proto::Kind::Object,
            Kind::NullObject => proto::Kind::NullObject,
            Kind::DeleteMarker => proto::Kind::DeleteMarker,
        };
        let doubt = match facts.doubt {
            None => proto::Doubt::None,
            Some(Doubt::Other) => proto::Doubt::Other,
            Some(Doubt::KeptChanging) => proto::Doubt::KeptChanging,
            Some(Doubt::MountMissing) => proto::Doubt::MountMissing,
            Some(Doubt::MountUnchecked) => proto::Doubt::MountUnchecked,
            Some(Doubt::UntrustedPipe) => proto::Doubt::UntrustedPipe,
        };
        let order = |WriteOrder { epoch, boot, uptime_ms }| proto::WriteOrder { epoch: epoch.0, boot, uptime_ms };
        let facts = proto::Facts {
            kind: kind.into(),
            incomplete: facts.completeness != Completeness::Complete,
            unfinished: facts.completeness == Completeness::Unfinished,
            origin: facts.origin.map(|origin| origin.encode()),
            has_files: facts.has_files,
            order: facts.order.map(order),
            has_deltas: facts.has_deltas,
            new_percent: facts.new_percent.map(Into::into),
            doubt: doubt.into(),
            disowned: facts.is_disowned,
            unproved: facts.is_unproved,
            has_no_dead_bytes: facts.has_no_dead_bytes,
            place: facts.place.map(|place| Bytes::copy_from_slice(&place)),
            signature: facts.signature.map(|signature| Bytes::copy_from_slice(&signature)),
            awaits_source: Some(facts.awaits_source),
            mounts: facts.mounts,
            has_no_mounts: facts.has_no_mounts,
            mount_above: facts.mount_above.into(),
            missing_mounts: facts.missing_mounts.into(),
            seal: facts.seal.as_ref().map(|seal| [&seal.secret[..], &seal.mac].concat()).unwrap_or_default().into(),
            leading_mark_bytes: place.start as u32,
            trailing_mark_bytes: (marked.len() - place.end) as u32,
        };
        (Some(facts), marked)
    }

    fn decode((facts, marked): Self::Message) -> Result<Self> {
        let Some(facts) = facts else { return Ok(marks::unmark(marked)) };
        let kind = match proto::Kind::try_from(facts.kind) {
            Ok(proto::Kind::Stream) => Kind::Stream,
            Ok(proto::Kind::Directory) => Kind::Directory,
            Ok(proto::Kind::Object) => Kind::Object,
            Ok(proto::Kind::NullObject) => Kind::NullObject,
            Ok(proto::Kind::DeleteMarker) => Kind::DeleteMarker,
            Err(_) => return Err(Error::Invalid(format!("a version is of the unknown kind {}", facts.kind))),
        };
        let start = facts.leading_mark_bytes as usize;
        let end = marked.len().checked_sub(facts.trailing_mark_bytes as usize).filter(|end| start <= *end);
        let end = end.ok_or_else(|| Error::Invalid("a version's marks are longer than its metadata".into()))?;
        let seal = match facts.seal.split_first_chunk() {
            None if facts.seal.is_empty() => None,
            None => return Err(Error::Invalid("a version's seal is cut short".into())),
            Some((secret, mac)) => Some(Box::new(Seal { secret: *secret, mac: exactly(mac, "a version's MAC")? })),
        };
        let completeness = match (facts.unfinished, facts.incomplete) {
            (true, _) => Completeness::Unfinished,
            (false, true) => Completeness::Incomplete,
            (false, false) => Completeness::Complete,
        };
        let doubt = match proto::Doubt::try_from(facts.doubt) {
            Ok(proto::Doubt::None) => None,
            Ok(proto::Doubt::Other) | Err(_) => Some(Doubt::Other),
            Ok(proto::Doubt::KeptChanging) => Some(Doubt::KeptChanging),
            Ok(proto::Doubt::MountMissing) => Some(Doubt::MountMissing),
            Ok(proto::Doubt::MountUnchecked) => Some(Doubt::MountUnchecked),
            Ok(proto::Doubt::UntrustedPipe) => Some(Doubt::UntrustedPipe),
        };
        let origin = Option::<Origin>::decode(facts.origin)?.map(Box::new);
        let order = |proto::WriteOrder { epoch, boot, uptime_ms }| WriteOrder { epoch: Epoch(epoch), boot, uptime_ms };
        let facts = Facts {
            completeness,
            origin,
            has_files: facts.has_files,
            order: facts.order.map(order),
            has_deltas: facts.has_deltas,
            new_percent: facts.new_percent.map(|percent| percent.try_into().unwrap_or(u8::MAX)),
            seal,
            doubt,
            is_disowned: facts.disowned,
            is_unproved: facts.unproved,
            has_no_dead_bytes: facts.has_no_dead_bytes,
            place: facts.place.map(|place| exactly(&place, "a directory's place")).transpose()?,
            signature: facts.signature.map(|it| exactly(&it, "a version's signature")).transpose()?,
            awaits_source: facts.awaits_source.unwrap_or_default(),
            mounts: facts.mounts,
            has_no_mounts: facts.has_no_mounts,
            mount_above: facts.mount_above.try_into().unwrap_or(u8::MAX),
            missing_mounts: facts.missing_mounts.into(),
            ..Facts::of(kind)
        };
        Ok((facts, marked.slice(start..end)))
    }
}

impl Wire for Box<Displacement> {
    type Message = proto::Displacement;

    fn encode(self) -> proto::Displacement {
        let own = self.successors.into_iter().map(|name| (None, name));
        let all = own.chain(self.successors_elsewhere.into_iter().map(|(key, name)| (Some(key.to_string()), name)));
        let encode = |(key, name): (_, VersionName)| proto::Successor { key, name: Some(name.encode()) };
        let elsewhere = self.versions_elsewhere.into_iter().map(|(key, name)| (Some(key.to_string()), name));
        proto::Displacement {
            versions: self.versions.encode(),
            successors: all.map(encode).collect(),
            is_copied: self.is_copied,
            versions_elsewhere: elsewhere.map(encode).collect(),
            weighs_proof: !self.ignores_proof,
        }
    }

    fn decode(message: proto::Displacement) -> Result<Self> {
        let proto::Displacement { versions, successors, is_copied, versions_elsewhere, weighs_proof } = message;
        // A mirror judges nothing: it follows what its source has deleted.
        let ignores_proof = !weighs_proof && !is_copied;
        let mut new =
            Displacement { versions: Wire::decode(versions)?, is_copied, ignores_proof, ..Displacement::default() };
        for proto::Successor { key, name } in versions_elsewhere {
            new.versions_elsewhere.push((Key::try_from(key.unwrap_or_default())?, required(name, "a version's name")?));
        }
        for proto::Successor { key, name } in successors {
            let name = required(name, "a successor's name")?;
            match key {
                None => new.successors.push(name),
                Some(key) => new.successors_elsewhere.push((Key::try_from(key)?, name)),
            }
        }
        Ok(new.into())
    }
}

impl Wire for VersionName {
    type Message = proto::VersionName;

    fn encode(self) -> proto::VersionName {
        proto::VersionName { version: self.version.0, id: Bytes::copy_from_slice(&self.id.0) }
    }

    fn decode(proto::VersionName { version, id }: proto::VersionName) -> Result<Self> {
        Ok(Self { version: Version(version), id: VersionId(exactly(&id, "a version's id")?) })
    }
}

impl Wire for Day {
    type Message = u32;

    fn encode(self) -> u32 {
        self.0.into()
    }

    fn decode(day: u32) -> Result<Self> {
        day.try_into().map(Self).map_err(|_| Error::Invalid(format!("the day {day} is over the limit of 65535")))
    }
}

impl Wire for (Day, Digest) {
    type Message = proto::Digest;

    fn encode(self) -> proto::Digest {
        let (day, Digest { versions, deleted, locks, first_lock_ms, last_lock_ms, awaits_source }) = self;
        let [versions, deleted, locks] =
            [versions, deleted, locks].map(|sum| Bytes::copy_from_slice(&sum.to_le_bytes()));
        proto::Digest { day: day.encode(), versions, deleted, locks, first_lock_ms, last_lock_ms, awaits_source }
    }

    fn decode(
        proto::Digest { day, versions, deleted, locks, first_lock_ms, last_lock_ms, awaits_source }: proto::Digest,
    ) -> Result<Self> {
        let [versions, deleted, locks] =
            [versions, deleted, locks].map(|sum| exactly(&sum, "a digest").map(u128::from_le_bytes));
        Ok((
            Day::decode(day)?,
            Digest {
                versions: versions?,
                deleted: deleted?,
                locks: locks?,
                first_lock_ms,
                last_lock_ms,
                awaits_source,
            },
        ))
    }
}

impl Wire for Origin {
    type Message = proto::Origin;

    fn encode(self) -> proto::Origin {
        let Self { grid, id, version, began_ms, time_ms } = self;
        proto::Origin { grid, id: Bytes::copy_from_slice(&id.0), version: version.0, began_ms, time_ms }
    }

    fn decode(proto::Origin { grid, id, version, began_ms, time_ms }: proto::Origin) -> Result<Self> {
        Ok(Self { grid, id: VersionId(exactly(&id, "a version's id")?), version: Version(version), began_ms, time_ms })
    }
}

impl Wire for SignedTime {
    type Message = proto::TimeReply;

    fn encode(self) -> proto::TimeReply {
        let Self { time_ms, mac, late_ms } = self;
        proto::TimeReply { time_ms, mac: Bytes::copy_from_slice(&mac), late_ms, ..Default::default() }
    }

    /// A time without a signature is good for telling the time, and for nothing else.
    fn decode(time: proto::TimeReply) -> Result<Self> {
        let mac = if time.mac.is_empty() { [0; 16] } else { exactly(&time.mac, "a time's signature")? };
        Ok(Self { time_ms: time.time_ms, mac, late_ms: time.late_ms })
    }
}

impl Wire for GridTime {
    type Message = proto::TimeReply;

    fn encode(self) -> proto::TimeReply {
        proto::TimeReply { earliest_ms: self.earliest_ms, latest_ms: self.latest_ms, ..self.signed.encode() }
    }

    fn decode(time: proto::TimeReply) -> Result<Self> {
        Ok(Self {
            earliest_ms: time.earliest_ms,
            latest_ms: time.latest_ms.max(time.time_ms),
            signed: Wire::decode(time)?,
        })
    }
}
