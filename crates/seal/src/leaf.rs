//! Turns content into the data of a packed leaf, and back.

use std::sync::Arc;

use bytes::Bytes;
use gridvault_block::{Address, Child, Codec, Compressed, ContentHash, Header, MAX_DATA_BYTES, Salt};
use serde::{Deserialize, Serialize};

use crate::{Copied, Secret, delta, secret::first};

/// The most distinct blocks that one leaf may need, itself included.
pub const MAX_NEEDED_BLOCKS: usize = 32;

/// The most content that those blocks may have, for a leaf of this size. It bounds the work for each byte of a stream.
pub fn max_needed_bytes(leaf_bytes: u64) -> u64 {
    leaf_bytes.saturating_mul(64).max(leaf_bytes.saturating_mul(256).min(MAX_DATA_BYTES as u64))
}

/// The most data that a packed leaf of this size may have.
pub fn max_packed_bytes(leaf_bytes: u64) -> u64 {
    leaf_bytes.saturating_add(leaf_bytes / 8).saturating_add(128)
}

/// Why a packed leaf has no content, though it hashes to its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BadLeaf(pub &'static str);

/// What follows the header, encrypted if the leaf is sealed.
#[derive(Serialize, Deserialize)]
struct Body {
    id: [u8; 16],
    kind: Kind,
    content_bytes: u32,
    /// So many bytes follow, and then zeros.
    rest_bytes: u32,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Kind {
    Raw,
    Zstd,
    Delta,
}

/// A [`Body`] that fits its header, with the bytes that follow it.
struct Unpacked {
    id: [u8; 16],
    kind: Kind,
    content_bytes: u32,
    rest: Bytes,
}

/// Packs and opens the leaves of one version, which are all sealed if it has a secret, and otherwise none.
#[derive(Clone, Debug)]
pub struct Packer {
    pub salt: Salt,
    pub secret: Option<Arc<Secret>>,
}

impl Packer {
    /// The hash that names `content`. Without a secret, that is its address as a plain leaf.
    pub fn name(&self, content: &[u8]) -> Address {
        self.secret.as_ref().map_or_else(|| Address::of(self.salt, &[], content), |secret| secret.id(content))
    }

    /// The data of a leaf that needs no other. `id` is the hash in the [name](Self::name) of `content`, which is not empty.
    pub fn whole(&self, id: ContentHash, content: &Bytes) -> Bytes {
        let compresses = self.secret.as_ref().is_none_or(|secret| secret.compresses());
        let rest = if compresses { Compressed::new(content) } else { Compressed::raw(content.clone()) };
        let kind = if rest.codec == Codec::Zstd { Kind::Zstd } else { Kind::Raw };
        self.pack(content.len(), &[], id, kind, content.len(), &rest.bytes)
    }

    /// The data of a delta on `bases`. `None` if the copies do not fit `content`, or a reader would refuse so many.
    pub fn delta(&self, id: ContentHash, content: &[u8], bases: &[Child], copies: &[Copied]) -> Option<Bytes> {
        let data = self.pack(content.len(), bases, id, Kind::Delta, content.len(), &delta::encode(content, copies)?);
        (data.len() as u64 <= max_packed_bytes(content.len() as u64).min(MAX_DATA_BYTES as u64)).then_some(data)
    }

    /// The data of a list. An id that its writer does not know is all zeros.
    pub fn list(&self, ids: impl Iterator<Item = Option<ContentHash>>) -> Bytes {
        let content = Vec::from_iter(ids.flat_map(|id| id.map_or([0; 30], |id| id.0)));
        self.pack(0, &[], self.name(&content).hash(), Kind::Raw, content.len(), &content)
    }

    pub fn open_list(&self, data: &Bytes) -> Result<Vec<Option<ContentHash>>, BadLeaf> {
        let content = self.checked(&self.unpack(true, data, &[])?, &[])?;
        Ok(content.as_chunks().0.iter().map(|id| (*id != [0; 30]).then_some(ContentHash(*id))).collect())
    }

    /// The content of a piece of a stream, given its data, its children, and the content of each child.
    pub fn open(&self, data: &Bytes, bases: &[Child], contents: &[Bytes]) -> Result<Bytes, BadLeaf> {
        self.checked(&self.unpack(false, data, bases)?, contents)
    }

    /// Like [`Self::open`], but the content is not checked against its id. Use it only as a base: what a delta copies from
    /// it is checked with that delta's content.
    pub fn open_base(&self, data: &Bytes, bases: &[Child], contents: &[Bytes]) -> Result<Bytes, BadLeaf> {
        self.unpack(false, data, bases)?.decode(contents)
    }

    /// Whether a leaf has this `content`. That takes only the addresses of its `bases`.
    pub fn is_content_of(&self, data: &Bytes, bases: &[Child], content: &[u8]) -> bool {
        self.unpack(false, data, bases).is_ok_and(|leaf| leaf.id == first(&self.name(content).hash().0))
    }

    /// What a delta copies from its `bases`. Each copy lies within its base, and within the delta.
    pub fn copies(&self, data: &Bytes, bases: &[Child]) -> Result<Vec<Copied>, BadLeaf> {
        let Unpacked { rest, content_bytes, .. } = self.unpack(false, data, bases)?;
        let (copies, _) = delta::split(&rest, content_bytes as usize)?;
        let fits = |copy: &Copied| {
            let end = u64::from(copy.offset) + u64::from(copy.bytes);
            bases.get(copy.base as usize).is_some_and(|base| end <= base.subtree.bytes.min(MAX_DATA_BYTES as u64))
        };
        if copies.iter().all(fits) { Ok(copies) } else { Err(BadLeaf("copies what no base has")) }
    }

    fn checked(&self, leaf: &Unpacked, bases: &[Bytes]) -> Result<Bytes, BadLeaf> {
        let content = leaf.decode(bases)?;
        if leaf.id == first(&self.name(&content).hash().0) {
            Ok(content)
        } else {
            Err(BadLeaf("has other content than its id"))
        }
    }

    fn pack(&self, size: usize, bases: &[Child], id: ContentHash, kind: Kind, bytes: usize, rest: &[u8]) -> Bytes {
        let header = Header { is_sealed: self.secret.is_some(), bytes: size as u32 }.to_bytes();
        let body = Body { id: first(&id.0), kind, content_bytes: bytes as u32, rest_bytes: rest.len() as u32 };
        let room = Vec::with_capacity(padded(rest.len() + 32));
        let mut body = postcard::to_extend(&body, room).expect("a vector has room");
        body.extend_from_slice(rest);
        let Some(secret) = &self.secret else { return [&header[..], &body].concat().into() };
        body.resize(padded(body.len()), 0);
        secret.encrypt(&header, &[&header[..], &Child::describe(bases)].concat(), &body).into()
    }

    fn unpack(&self, is_list: bool, data: &Bytes, bases: &[Child]) -> Result<Unpacked, BadLeaf> {
        let header = Header::read(data).or(Err(BadLeaf("has a header of an unknown format")))?;
        let body = match (&self.secret, header.is_sealed) {
            (None, false) => data.slice(Header::BYTES..),
            (Some(secret), true) => {
                let aad = [&data[..Header::BYTES], &Child::describe(bases)].concat();
                secret.decrypt(&aad, &data[Header::BYTES..]).ok_or(BadLeaf("was not sealed with this secret"))?.into()
            }
            (None, true) => return Err(BadLeaf("is sealed, though its version is not")),
            (Some(_), false) => return Err(BadLeaf("is not sealed, though its version is")),
        };
        let (Body { id, kind, content_bytes, rest_bytes }, rest) =
            postcard::take_from_bytes(&body).or(Err(BadLeaf("has a body of an unknown format")))?;
        let (rest, zeros) = rest.split_at_checked(rest_bytes as usize).ok_or(BadLeaf("is cut short"))?;
        if header.is_list() != is_list
            || (!is_list && content_bytes != header.bytes)
            || (kind == Kind::Delta) == bases.is_empty()
            || zeros.iter().any(|&byte| byte != 0)
        {
            return Err(BadLeaf("is not what its header says"));
        }
        Ok(Unpacked { id, kind, content_bytes, rest: body.slice_ref(rest) })
    }
}

impl Unpacked {
    /// Its content, given that of its bases. Nothing has checked it against the id.
    fn decode(&self, bases: &[Bytes]) -> Result<Bytes, BadLeaf> {
        let codec = match self.kind {
            Kind::Delta => return Ok(delta::decode(&self.rest, self.content_bytes as usize, bases)?.into()),
            Kind::Raw => Codec::Raw,
            Kind::Zstd => Codec::Zstd,
        };
        let rest = Compressed { codec, data_bytes: self.content_bytes, bytes: self.rest.clone() };
        rest.decompress_new().or(Err(BadLeaf("does not decompress")))
    }
}

/// The Padmé length: only as many leading bits are kept as the length's exponent has. That adds at most 12%.
fn padded(bytes: usize) -> usize {
    let exponent = bytes.max(2).ilog2();
    bytes.next_multiple_of(1 << (exponent - exponent.ilog2() - 1))
}

#[cfg(test)]
mod tests {
    use gridvault_block::Subtree;

    use super::*;
    use crate::noise;

    fn packer(secret: Option<u8>) -> Packer {
        Packer { salt: Salt::default(), secret: secret.map(|byte| Arc::new(Secret::new([byte; 32], true))) }
    }

    fn whole(packer: &Packer, content: &[u8]) -> Bytes {
        packer.whole(packer.name(content).hash(), &Bytes::copy_from_slice(content))
    }

    fn text(bytes: usize) -> Vec<u8> {
        let word = |number: u32| format!("{} ", number.wrapping_mul(2_654_435_761) % (1 + number / 64 % 5000));
        (0..).flat_map(|number| word(number).into_bytes()).take(bytes).collect()
    }

    /// A sealed leaf's address names its compressed bytes. If a new zstd changes those, old leaves can no longer be healed
    /// from their content, and clients of two releases stop sharing new ones. Keep the old zstd then, not this test's hash.
    #[test]
    fn sealed_leaves_are_a_format_down_to_what_zstd_makes() {
        let (packer, mut all) = (packer(Some(1)), blake3::Hasher::new());
        for bytes in [1, 100, 5000, 20_000, 40_000, 65_536, 98_304, 262_144] {
            let sparse = noise("sparse", bytes).iter().map(|&byte| if byte < 20 { byte } else { 0 }).collect();
            for content in [text(bytes), noise("golden", bytes), sparse, vec![0; bytes]] {
                let data = whole(&packer, &content);
                assert!(packer.open(&data, &[], &[]).unwrap() == content);
                assert!(data.len() as u64 <= max_packed_bytes(bytes as u64));
                all.update(&data);
            }
        }
        assert_eq!(all.finalize().to_string(), "550e30aaca5f860d9b4890620b7f2dc72331fd5e6a9a128fa7b85673d82107c2");
    }

    #[test]
    fn a_sealed_leaf_opens_only_unchanged_and_with_its_secret() {
        let (own, data) = (packer(Some(1)), whole(&packer(Some(1)), &text(300)));
        for place in 0..data.len() {
            let mut altered = data.to_vec();
            altered[place] ^= 1;
            assert!(own.open(&altered.into(), &[], &[]).is_err() && own.open(&data.slice(..place), &[], &[]).is_err());
        }
        assert!(packer(Some(2)).open(&data, &[], &[]).is_err() && packer(None).open(&data, &[], &[]).is_err());
        assert!(own.open(&whole(&packer(None), b"forged"), &[], &[]).is_err());
    }

    #[test]
    fn without_compression_a_length_tells_only_the_length() {
        let packer = Packer { secret: Some(Arc::new(Secret::new([1; 32], false))), ..packer(None) };
        assert_eq!(whole(&packer, &[0; 9000]).len(), whole(&packer, &noise("other", 9000)).len());
    }

    #[test]
    fn a_list_is_no_piece_of_a_stream() {
        let (packer, ids) = (packer(Some(1)), [Some(ContentHash([7; 30])), None]);
        let list = packer.list(ids.into_iter());
        assert_eq!(packer.open_list(&list).unwrap(), ids);
        assert!(packer.open(&list, &[], &[]).is_err() && packer.open_list(&whole(&packer, &[7; 30])).is_err());
    }

    #[test]
    fn a_delta_gives_its_content_on_its_own_bases_and_on_no_others() {
        for (seed, packer) in (0..200).zip([packer(None), packer(Some(1))].iter().cycle()) {
            let mut dice = noise(&seed.to_string(), 100).into_iter().map(u32::from);
            let mut roll = || dice.next().unwrap();
            let contents = [Bytes::from(text(2000)), noise("base", 600).into()];
            let bases = contents.each_ref().map(|it| Child { address: packer.name(it), subtree: Subtree::leaf(9) });
            let (mut content, mut copies) = (Vec::new(), Vec::new());
            for _ in 0..=seed % 20 {
                let copy = Copied { literals: roll() % 3 * 40, base: roll() % 2, offset: roll(), bytes: 16 + roll() };
                content.extend(text(copy.literals as usize));
                content.extend(&contents[copy.base as usize][copy.offset as usize..][..copy.bytes as usize]);
                copies.push(copy);
            }
            content.extend(noise("tail", seed % 3));
            let data = packer.delta(packer.name(&content).hash(), &content, &bases, &copies).unwrap();
            assert!(packer.open(&data, &bases, &contents).unwrap() == content);
            for others in [vec![], vec![Bytes::from_static(b"short"); 2], vec![noise("other", 2000).into(); 2]] {
                assert!(packer.open(&data, &bases, &others).is_err());
            }
        }
    }
}
