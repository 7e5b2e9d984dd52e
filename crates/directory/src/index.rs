//! The index of a large catalog. It divides the entries into pages, each of which can be decoded without those before it.

use std::{
    collections::{BTreeMap, HashMap},
    path::PathBuf,
};

use serde::{Deserialize, Serialize};

use crate::{
    Error, Result,
    catalog::{MAX_DEPTH, Order, Shared, is_a_name, is_bulky, shareable},
    entry::LinkIdentity,
    hashes::Lists,
    names::os_name,
    spooled::Spooled,
};

/// About a leaf, which is the least that can be read.
pub(crate) const PAGE_BYTES: u64 = 64 << 10;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Index {
    /// Where each page begins, and then where the last one ends.
    pub bounds: Vec<Bound>,
    /// The holes and attributes that a hard link leaves out, since a link in an earlier page has them.
    pub links: BTreeMap<LinkIdentity, Shared>,
    /// They follow the index, if the version has any.
    #[serde(skip)]
    pub lists: Lists,
}

/// A decoder's state between two entries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bound {
    /// How many bytes of the entries, and of the places, lie before it.
    pub entries: u64,
    pub places: u64,
    /// The offset at which the last file's data ends.
    pub end: u64,
    pub order: Order,
}

impl Bound {
    /// The path of the entry before it.
    pub fn path(&self) -> PathBuf {
        self.order.0.iter().filter(|name| !name.is_empty()).map(|name| os_name(name)).collect()
    }
}

impl Index {
    /// Also returns whether the catalog has anything but directories.
    pub fn of(catalog: &Spooled, page_bytes: u64) -> Result<(Self, bool)> {
        let mut index = Self { bounds: vec![Bound::default()], ..Self::default() };
        let (mut has_files, mut first_pages, mut start) = (false, HashMap::new(), 0);
        catalog.for_each(|entry, decoder, [entries, places]| {
            has_files |= !entry.is_directory();
            if let Some((identity, own)) = shareable(&entry).filter(|(_, own)| is_bulky(own)) {
                let (page, first) = first_pages.entry(identity).or_insert((index.bounds.len(), own));
                if *page != index.bounds.len() {
                    index.links.insert(identity, first.clone());
                }
            }
            // A long path makes its page longer, or the index could outgrow the catalog.
            let path_bytes = || decoder.order.0.iter().map(|name| 1 + name.len() as u64).sum::<u64>();
            if entries == catalog.entries.bytes || entries - start >= page_bytes && entries - start >= 8 * path_bytes()
            {
                index.bounds.push(Bound { entries, places, end: decoder.end, order: decoder.order.clone() });
                start = entries;
            }
            Ok(())
        })?;
        Ok((index, has_files))
    }

    /// Accepts only pages that cover the catalog, in the order of their paths.
    pub fn decode(bytes: &[u8], entries_bytes: u64, places_bytes: u64, contents_bytes: u64) -> Result<Self> {
        let undecodable = |_| Error::Malformed("its index cannot be decoded");
        let (mut index, rest): (Self, _) = postcard::take_from_bytes(bytes).map_err(undecodable)?;
        if !rest.is_empty() {
            index.lists = postcard::from_bytes::<Lists>(rest).map_err(undecodable)?.check(contents_bytes)?;
        }
        let is_a_path = |Order(names): &Order| {
            names.split_last().is_some_and(|(last, above)| {
                above.len() <= MAX_DEPTH.into()
                    && above.iter().all(|it| is_a_name(it))
                    && (last.is_empty() || is_a_name(last))
            })
        };
        let is_sound = matches!(&index.bounds[..], [first, .., last]
            if *first == Bound::default() && last.entries == entries_bytes && last.places <= places_bytes)
            && index.bounds.is_sorted_by(|a, b| a.entries < b.entries && a.places <= b.places)
            && index.bounds[1..].iter().all(|bound| is_a_path(&bound.order))
            && index.bounds[1..].iter().map(Bound::path).is_sorted_by(|a, b| a < b);
        is_sound.then_some(index).ok_or(Error::Malformed("its index is impossible"))
    }
}
