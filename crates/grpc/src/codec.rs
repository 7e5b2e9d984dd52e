//! The protobuf codec, hardened against hostile messages.

use std::{any::TypeId, marker::PhantomData};

use bytes::Buf;
use gridvault_api::{MAX_ADDRESSES, MAX_WRITE_BYTES};
use prost::{
    DecodeError, Message,
    encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field},
};
use tonic::{
    Status,
    codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder},
};

use crate::proto::{CommitRequest, DeriveRequest, WriteRequest, WriteRootRequest};

/// Like tonic's own codec, except that it sizes its buffer once, counts a message's entries before allocating them, and
/// reports a malformed message as `INVALID_ARGUMENT`.
pub struct Protobuf<Out, In>(PhantomData<(Out, In)>);

impl<Out, In> Default for Protobuf<Out, In> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<Out: Message + 'static, In: Message + Default + 'static> Codec for Protobuf<Out, In> {
    type Encode = Out;
    type Decode = In;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self::default()
    }

    fn decoder(&mut self) -> Self {
        Self::default()
    }
}

impl<Out: Message, In> Encoder for Protobuf<Out, In> {
    type Item = Out;
    type Error = Status;

    fn encode(&mut self, message: Out, buffer: &mut EncodeBuf<'_>) -> Result<(), Status> {
        buffer.reserve(message.encoded_len());
        message.encode(buffer).map_err(|error| Status::internal(error.to_string()))
    }
}

impl<Out, In: Message + Default + 'static> Decoder for Protobuf<Out, In> {
    type Item = In;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<In>, Status> {
        let malformed = |error: DecodeError| Status::invalid_argument(error.to_string());
        if has_too_many_entries::<In>(buffer.chunk()).map_err(malformed)? {
            return Err(Status::invalid_argument("the message has too many addresses, receipts or blocks"));
        }
        In::decode(buffer).map(Some).map_err(malformed)
    }
}

/// Whether a message has too many entries to decode safely. An empty receipt takes two bytes on the wire and a hundred
/// once decoded, so a message's length does not bound its memory. These limits are loose, and the gateway applies the
/// exact ones. The nested lists are the children of blocks, and the versions of a displacement.
fn has_too_many_entries<In: 'static>(message: &[u8]) -> Result<bool, DecodeError> {
    const BLOCKS: &[u32] = &[1];
    let nested: &[&[u32]] = match TypeId::of::<In>() {
        id if id == TypeId::of::<WriteRequest>() || id == TypeId::of::<DeriveRequest>() => &[BLOCKS],
        id if id == TypeId::of::<CommitRequest>() => &[BLOCKS, &[2, 31]],
        id if id == TypeId::of::<WriteRootRequest>() => &[&[31]],
        _ => &[],
    };
    let inner = nested.iter().map(|path| entries_at(message, path)).sum::<Result<usize, _>>()?;
    // A child weighs 96 bytes, and a block has two other entries.
    Ok(entries_at(message, &[])? > 2 * MAX_ADDRESSES || inner > MAX_WRITE_BYTES / 96 + 2 * MAX_ADDRESSES)
}

/// Counts the entries of the messages to which a path of field numbers leads.
fn entries_at(message: &[u8], path: &[u32]) -> Result<usize, DecodeError> {
    let mut entries = 0;
    for_each_field(message, |tag, content| {
        entries += match path {
            [] => 1,
            [first, rest @ ..] if *first == tag => entries_at(content, rest)?,
            _ => 0,
        };
        Ok(())
    })?;
    Ok(entries)
}

/// Visits the length-delimited fields, which include the entries of lists.
fn for_each_field(
    mut message: &[u8],
    mut visit: impl FnMut(u32, &[u8]) -> Result<(), DecodeError>,
) -> Result<(), DecodeError> {
    while !message.is_empty() {
        let (tag, wire_type) = decode_key(&mut message)?;
        let before = message;
        skip_field(wire_type, tag, &mut message, DecodeContext::default())?;
        if wire_type == WireType::LengthDelimited {
            let mut content = &before[..before.len() - message.len()];
            decode_varint(&mut content)?;
            visit(tag, content)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::proto::{Displacement, NewBlock, Receipt};

    #[test]
    fn a_flood_of_empty_successors_is_seen_too() {
        for (count, is_too_many) in [(60_000, false), (100_000, true)] {
            let displace = Some(Displacement { successors: vec![Default::default(); count], ..Default::default() });
            let root = WriteRootRequest { displace, ..Default::default() };
            assert_eq!(has_too_many_entries::<WriteRootRequest>(&root.encode_to_vec()), Ok(is_too_many));
            let commit = CommitRequest { blocks: Vec::new(), root: Some(root) };
            assert_eq!(has_too_many_entries::<CommitRequest>(&commit.encode_to_vec()), Ok(is_too_many));
        }
    }

    #[test]
    fn a_flood_of_empty_entries_is_seen_without_decoding_it() {
        let too_many = |blocks, children| {
            let block = NewBlock { children: vec![Receipt::default(); children], ..NewBlock::default() };
            let message = WriteRequest { blocks: vec![block; blocks], bulk: false }.encode_to_vec();
            let verdict = has_too_many_entries::<WriteRequest>(&message);
            // Their blocks have the same field number.
            assert_eq!(has_too_many_entries::<CommitRequest>(&message), verdict);
            assert_eq!(has_too_many_entries::<DeriveRequest>(&message), verdict);
            verdict.unwrap()
        };
        assert!(!too_many(MAX_ADDRESSES, 9) && too_many(100_000, 0) && too_many(1, 100_000));
    }
}
