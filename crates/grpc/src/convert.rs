//! Conversions between the API's types and the generated protobuf messages. Decoding validates every field.

use std::ops::RangeInclusive;

use bytes::Bytes;
use gridvault_api::{
    Amendment, Day, Digest, Error, GridInfo, ListRequest, Listing, NewBlock, Placement, Result, Shelf, StoredBlock,
    Version,
};
use gridvault_block::{Address, Block, Child, Codec, Compressed, Domain, Epoch, Height, Home, Receipt, Salt, Subtree};
use serde::{Serialize, de::DeserializeOwned};

use crate::proto::{self};

/// A type of the API, and the message that carries it.
pub trait Wire: Sized {
    type Message;

    fn encode(self) -> Self::Message;
    fn decode(message: Self::Message) -> Result<Self>;
}

impl<T: Wire> Wire for Vec<T> {
    type Message = Vec<T::Message>;

    fn encode(self) -> Self::Message {
        self.into_iter().map(T::encode).collect()
    }

    fn decode(messages: Self::Message) -> Result<Self> {
        messages.into_iter().map(T::decode).collect()
    }
}

impl<T: Wire> Wire for Option<T> {
    type Message = Option<T::Message>;

    fn encode(self) -> Self::Message {
        self.map(T::encode)
    }

    fn decode(message: Self::Message) -> Result<Self> {
        message.map(T::decode).transpose()
    }
}

impl Wire for Address {
    type Message = Bytes;

    fn encode(self) -> Bytes {
        Bytes::copy_from_slice(&self.0)
    }

    fn decode(bytes: Bytes) -> Result<Self> {
        exactly(&bytes, "an address").map(Self)
    }
}

impl Wire for Salt {
    type Message = Bytes;

    fn encode(self) -> Bytes {
        Bytes::copy_from_slice(&self.0)
    }

    fn decode(bytes: Bytes) -> Result<Self> {
        exactly(&bytes, "a salt").map(Self)
    }
}

impl Wire for Receipt {
    type Message = proto::Receipt;

    fn encode(self) -> proto::Receipt {
        proto::Receipt {
            address: self.address.encode(),
            domain: self.domain.0,
            height: self.subtree.height.0.into(),
            subtree_bytes: self.subtree.bytes,
            epoch: self.epoch.0,
            mac: Bytes::copy_from_slice(&self.mac),
        }
    }

    fn decode(receipt: proto::Receipt) -> Result<Self> {
        Ok(Self {
            address: Wire::decode(receipt.address)?,
            domain: Domain(receipt.domain),
            subtree: subtree(receipt.height, receipt.subtree_bytes)?,
            epoch: Epoch(receipt.epoch),
            mac: exactly(&receipt.mac, "a receipt's MAC")?,
        })
    }
}

impl Wire for Child {
    type Message = proto::Child;

    fn encode(self) -> proto::Child {
        let Subtree { height, bytes } = self.subtree;
        proto::Child { address: self.address.encode(), height: height.0.into(), subtree_bytes: bytes }
    }

    fn decode(child: proto::Child) -> Result<Self> {
        Ok(Self { address: Wire::decode(child.address)?, subtree: subtree(child.height, child.subtree_bytes)? })
    }
}

fn subtree(height: u32, bytes: u64) -> Result<Subtree> {
    Ok(Subtree {
        height: height.try_into().map(Height).map_err(|_| Error::Invalid("a block's height is too great".into()))?,
        bytes,
    })
}

impl Wire for Block {
    type Message = proto::Block;

    fn encode(self) -> proto::Block {
        proto::Block { children: self.children.encode(), data: self.data }
    }

    fn decode(block: proto::Block) -> Result<Self> {
        Ok(Self { children: Wire::decode(block.children)?, data: block.data })
    }
}

impl Wire for Compressed {
    type Message = proto::Compressed;

    fn encode(self) -> proto::Compressed {
        let codec = match self.codec {
            Codec::Raw => proto::Codec::Raw,
            Codec::Zstd => proto::Codec::Zstd,
            Codec::Packed => proto::Codec::Packed,
        };
        proto::Compressed { codec: codec.into(), data_bytes: self.data_bytes, payload: self.bytes }
    }

    fn decode(compressed: proto::Compressed) -> Result<Self> {
        let codec = match compressed.codec.try_into() {
            Ok(proto::Codec::Raw) => Codec::Raw,
            Ok(proto::Codec::Zstd) => Codec::Zstd,
            Ok(proto::Codec::Packed) => Codec::Packed,
            Err(_) => return Err(Error::Invalid(format!("there is no codec {}", compressed.codec))),
        };
        Ok(Self { codec, data_bytes: compressed.data_bytes, bytes: compressed.payload })
    }
}

impl Wire for NewBlock {
    type Message = proto::NewBlock;

    fn encode(self) -> proto::NewBlock {
        let Self { address, children, compressed } = self;
        proto::NewBlock {
            address: address.encode(),
            children: children.encode(),
            compressed: Some(compressed.encode()),
        }
    }

    fn decode(block: proto::NewBlock) -> Result<Self> {
        Ok(Self {
            address: Wire::decode(block.address)?,
            children: Wire::decode(block.children)?,
            compressed: required(block.compressed, "a block's data")?,
        })
    }
}

impl Wire for StoredBlock {
    type Message = proto::StoredBlock;

    fn encode(self) -> proto::StoredBlock {
        proto::StoredBlock { children: self.children.encode(), compressed: Some(self.compressed.encode()) }
    }

    fn decode(block: proto::StoredBlock) -> Result<Self> {
        Ok(Self { children: Wire::decode(block.children)?, compressed: required(block.compressed, "a block's data")? })
    }
}

impl Wire for RangeInclusive<Home> {
    type Message = proto::Homes;

    fn encode(self) -> proto::Homes {
        let number = |home: &Home| u16::from_be_bytes(home.0).into();
        proto::Homes { first: number(self.start()), last: number(self.end()) }
    }

    fn decode(proto::Homes { first, last }: proto::Homes) -> Result<Self> {
        let home = |number| u16::try_from(number).map_err(|_| Error::Invalid("a home has 16 bits".into()));
        Ok(Home(home(first)?.to_be_bytes())..=Home(home(last)?.to_be_bytes()))
    }
}

impl Wire for gridvault_api::Abandoned {
    type Message = proto::Abandoned;

    fn encode(self) -> proto::Abandoned {
        proto::Abandoned { prefix: self.prefix, time_ms: self.time_ms }
    }

    fn decode(proto::Abandoned { prefix, time_ms }: proto::Abandoned) -> Result<Self> {
        Ok(Self { prefix, time_ms })
    }
}

impl Wire for GridInfo {
    type Message = proto::HelloReply;

    fn encode(self) -> proto::HelloReply {
        let placement = match self.placement {
            Placement::Exact => proto::Placement::Exact,
            Placement::Grouped => proto::Placement::Grouped,
        };
        proto::HelloReply {
            domain: self.domain.0,
            salt: self.salt.encode(),
            other_salts: self.other_salts.encode(),
            grid: self.grid,
            placement: placement.into(),
            loss_suspected: self.loss_suspected,
            lacks_lists: self.lacks_lists,
            requires_secret: self.requires_secret,
            down: self.down.encode(),
            abandoned: self.abandoned.encode(),
            epoch: self.epoch.0,
            gateways: self.gateways,
            slow_gateways: self.slow_gateways,
            gateway: self.gateway,
        }
    }

    fn decode(reply: proto::HelloReply) -> Result<Self> {
        let placement = match reply.placement() {
            proto::Placement::Exact => Placement::Exact,
            proto::Placement::Grouped => Placement::Grouped,
        };
        Ok(Self {
            domain: Domain(reply.domain),
            salt: Wire::decode(reply.salt)?,
            other_salts: Wire::decode(reply.other_salts)?,
            grid: reply.grid,
            placement,
            loss_suspected: reply.loss_suspected,
            lacks_lists: reply.lacks_lists,
            requires_secret: reply.requires_secret,
            down: Wire::decode(reply.down)?,
            abandoned: Wire::decode(reply.abandoned)?,
            epoch: Epoch(reply.epoch),
            gateways: reply.gateways,
            slow_gateways: reply.slow_gateways,
            gateway: reply.gateway,
        })
    }
}

impl Wire for Amendment {
    type Message = proto::Amendment;

    fn encode(self) -> proto::Amendment {
        let Self {
            version: Version(version),
            was,
            was_held_until_ms,
            annotation,
            held_until_ms,
            is_copied,
            disowns,
            vouches,
        } = self;
        proto::Amendment { version, was, was_held_until_ms, annotation, held_until_ms, is_copied, disowns, vouches }
    }

    fn decode(message: proto::Amendment) -> Result<Self> {
        let proto::Amendment {
            version,
            was,
            was_held_until_ms,
            annotation,
            held_until_ms,
            is_copied,
            disowns,
            vouches,
        } = message;
        Ok(Self {
            version: Version(version),
            was,
            was_held_until_ms,
            annotation: Bytes::copy_from_slice(&annotation),
            held_until_ms,
            is_copied,
            disowns,
            vouches,
        })
    }
}

impl Wire for ListRequest {
    type Message = proto::ListRequest;

    fn encode(self) -> proto::ListRequest {
        let Self {
            prefix,
            all_versions,
            after,
            after_domain,
            limit,
            partial,
            last_known,
            for_one_key,
            older_than,
            is_patient,
            shelf,
            days,
        } = self;
        let shelf = match shelf {
            Shelf::Versions => proto::Shelf::Versions,
            Shelf::Unfinished => proto::Shelf::Unfinished,
            Shelf::DeletedCopies => proto::Shelf::DeletedCopies,
            Shelf::Digests => proto::Shelf::Digests,
            Shelf::DeletedOriginals => proto::Shelf::DeletedOriginals,
            Shelf::DeletedDisowned => proto::Shelf::DeletedDisowned,
        };
        let domain = after_domain.map(|domain| domain.0);
        let after =
            after.map(|(key, Version(version))| proto::list_request::After { key: key.to_string(), version, domain });
        proto::ListRequest {
            knows_behind: true,
            prefix,
            all_versions,
            after,
            limit,
            partial,
            last_known,
            for_one_key,
            older_than: older_than.map(|version| version.0),
            is_patient,
            shelf: shelf.into(),
            days: days.into_iter().map(Wire::encode).collect(),
        }
    }

    fn decode(request: proto::ListRequest) -> Result<Self> {
        let proto::ListRequest {
            prefix,
            all_versions,
            after,
            limit,
            partial,
            last_known,
            for_one_key,
            older_than,
            is_patient,
            shelf,
            days,
            ..
        } = request;
        let shelf = match proto::Shelf::try_from(shelf) {
            Ok(proto::Shelf::Versions) => Shelf::Versions,
            Ok(proto::Shelf::Unfinished) if all_versions => Shelf::Unfinished,
            Ok(proto::Shelf::DeletedCopies) if all_versions => Shelf::DeletedCopies,
            Ok(proto::Shelf::Digests) if all_versions => Shelf::Digests,
            Ok(proto::Shelf::DeletedOriginals) if all_versions => Shelf::DeletedOriginals,
            Ok(proto::Shelf::DeletedDisowned) if all_versions => Shelf::DeletedDisowned,
            _ => return Err(Error::Invalid("that shelf is unknown, or needs all_versions".into())),
        };
        let after_domain = after.as_ref().and_then(|after| after.domain).map(Domain);
        let after = after.map(|after| after.key.try_into().map(|key| (key, Version(after.version)))).transpose()?;
        Ok(Self {
            prefix,
            all_versions,
            after,
            after_domain,
            limit,
            partial,
            last_known,
            for_one_key,
            older_than: older_than.map(Version),
            is_patient,
            shelf,
            days: days.into_iter().map(Wire::decode).collect::<Result<_>>()?,
        })
    }
}

impl Wire for Listing {
    type Message = proto::ListReply;

    fn encode(self) -> proto::ListReply {
        proto::ListReply {
            roots: self.roots.encode(),
            more: self.more,
            digests: self.digests.0.into_iter().map(Wire::encode).collect(),
        }
    }

    fn decode(reply: proto::ListReply) -> Result<Self> {
        Ok(Self {
            roots: Wire::decode(reply.roots)?,
            more: reply.more,
            digests: reply.digests.into_iter().map(<(Day, Digest)>::decode).collect::<Result<_>>()?,
        })
    }
}

pub fn to_document(value: &impl Serialize) -> Result<proto::Document> {
    serde_json::to_string(value).map(|json| proto::Document { json }).map_err(|error| Error::Invalid(error.to_string()))
}

pub fn from_document<T: DeserializeOwned>(document: &proto::Document) -> Result<T> {
    serde_json::from_str(&document.json).map_err(|error| Error::Invalid(format!("the document is malformed: {error}")))
}

pub(crate) fn exactly<const N: usize>(bytes: &[u8], what: &str) -> Result<[u8; N]> {
    bytes.try_into().map_err(|_| Error::Invalid(format!("{what} has {N} bytes, not {}", bytes.len())))
}

pub fn required<T: Wire>(message: Option<T::Message>, what: &str) -> Result<T> {
    T::decode(message.ok_or_else(|| Error::Invalid(format!("{what} is missing")))?)
}
