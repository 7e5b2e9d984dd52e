//! Edits that are durable in the journal or its overflow, and that the file system has no space for. They are held in
//! memory, and laid over what is read from the files.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;

use super::{Edit, FileName};

/// The net effect of some edits on one file.
#[derive(Clone, Default)]
pub(super) struct Patch {
    /// If the file has been cut: how many of its own bytes still count.
    kept: Option<u64>,
    /// The patched file is at least this long, and exactly so if it has been cut.
    pub length: u64,
    /// The bytes that have been written, by offset. They do not overlap.
    extents: BTreeMap<u64, Bytes>,
}

impl Patch {
    fn forget(&mut self, range: Range<u64>) {
        let overlapping = self.extents.range(..range.end).rev();
        let overlapping = overlapping.take_while(|(start, bytes)| *start + bytes.len() as u64 > range.start);
        for (start, bytes) in Vec::from_iter(overlapping.map(|(start, bytes)| (*start, bytes.clone()))) {
            self.extents.remove(&start);
            if start < range.start {
                self.extents.insert(start, bytes.slice(..(range.start - start) as usize));
            }
            if start + bytes.len() as u64 > range.end {
                self.extents.insert(range.end, bytes.slice((range.end - start) as usize..));
            }
        }
    }

    /// Completes a read at `offset`, of which the file has given `filled` bytes. Returns the new count.
    pub fn complete(&self, offset: u64, buffer: &mut [u8], filled: usize) -> usize {
        let up_to = |end: u64| end.saturating_sub(offset).min(buffer.len() as u64) as usize;
        let filled = filled.min(up_to(self.kept.unwrap_or(u64::MAX)));
        let count = filled.max(up_to(self.length));
        buffer[filled..count].fill(0);
        for (&start, bytes) in self.extents.range(..offset.saturating_add(count as u64)).rev() {
            let Some(bytes) = bytes.get(offset.saturating_sub(start) as usize..) else { break };
            let place = &mut buffer[start.saturating_sub(offset) as usize..count];
            let length = place.len().min(bytes.len());
            place[..length].copy_from_slice(&bytes[..length]);
        }
        count
    }

    /// Edits with the same effect.
    fn edits(&self, name: FileName) -> impl Iterator<Item = Edit> {
        let cut = self.kept.map(|length| Edit::SetLength { name, length });
        let writes =
            self.extents.iter().map(move |(&offset, bytes)| Edit::Write { name, offset, bytes: bytes.clone() });
        let end = self.kept.filter(|kept| *kept != self.length).map(|_| Edit::SetLength { name, length: self.length });
        cut.into_iter().chain(writes).chain(end)
    }
}

#[derive(Clone, Default)]
pub(super) struct Overlay(BTreeMap<FileName, Arc<Patch>>);

impl Overlay {
    pub fn get(&self, name: FileName) -> Option<Arc<Patch>> {
        self.0.get(&name).cloned()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn apply(&mut self, edit: Edit) {
        match edit {
            Edit::Write { name, offset, bytes } if !bytes.is_empty() => {
                let (patch, end) = (self.patch(name), offset + bytes.len() as u64);
                patch.forget(offset..end);
                patch.extents.insert(offset, bytes);
                patch.length = patch.length.max(end);
            }
            Edit::SetLength { name, length } => {
                let patch = self.patch(name);
                patch.forget(length..u64::MAX);
                (patch.kept, patch.length) = (Some(patch.kept.map_or(length, |kept| kept.min(length))), length);
            }
            Edit::Write { .. } | Edit::Synced { .. } => {}
        }
    }

    fn patch(&mut self, name: FileName) -> &mut Patch {
        Arc::make_mut(self.0.entry(name).or_default())
    }

    /// Edits with the effect of all that have been applied, without what later ones have overwritten or cut off.
    pub fn edits(&self) -> impl Iterator<Item = Edit> {
        self.0.iter().flat_map(|(name, patch)| patch.edits(*name))
    }

    /// At least the bytes that those edits take when they are encoded.
    pub fn weight(&self) -> u64 {
        self.edits().map(|edit| edit.weight() as u64).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn edit(file: &mut Vec<u8>, edit: &Edit) {
        match edit {
            Edit::Write { offset, bytes, .. } => {
                let place = *offset as usize..*offset as usize + bytes.len();
                file.resize(file.len().max(place.end), 0);
                file[place].copy_from_slice(bytes);
            }
            Edit::SetLength { length, .. } => file.resize(*length as usize, 0),
            Edit::Synced { .. } => {}
        }
    }

    #[test]
    fn any_three_edits_read_as_if_they_had_been_made_and_can_be_made_later() {
        let (name, found) = (FileName::Map, b"old.".to_vec());
        let write = |offset, bytes: &'static str| Edit::Write { name, offset, bytes: bytes.into() };
        let edits = (0..7).flat_map(|at| [write(at, "a"), write(at, "bcd"), Edit::SetLength { name, length: at }]);
        let edits = Vec::from_iter(edits);
        for choice in 0..edits.len().pow(3) {
            let (mut overlay, mut expected, mut later) = (Overlay::default(), found.clone(), found.clone());
            for chosen in (0..3).map(|digit| &edits[choice / edits.len().pow(digit) % edits.len()]) {
                overlay.apply(chosen.clone());
                edit(&mut expected, chosen);
            }
            overlay.edits().for_each(|net| edit(&mut later, &net));
            assert_eq!(later, expected);
            for (offset, length) in (0..11).flat_map(|offset| [(offset, 2), (offset, 11)]) {
                let part = |file: &[u8]| Vec::from_iter(file.iter().copied().skip(offset).take(length));
                let mut buffer = part(&found);
                let filled = buffer.len();
                buffer.resize(length, b'?');
                let count = overlay.get(name).unwrap().complete(offset as u64, &mut buffer, filled);
                assert_eq!(buffer[..count], part(&expected));
            }
        }
    }
}
