//! The catalog of a directory, which any client may have written.

use std::{collections::BTreeSet, path::Component};

use gridvault_directory::{Encoded, Entry, File, Kind};

pub fn run(input: &[u8]) {
    let Some((&places, rest)) = input.split_first() else { return };
    let Some((places, entries)) = rest.split_at_checked(places.into()) else { return };
    let encoded = Encoded { entries: entries.into(), places: places.into(), contents_bytes: 1 << 40 };
    let Ok(catalog) = encoded.decode() else { return };
    let (mut paths, mut directories) = (BTreeSet::new(), BTreeSet::new());
    for (index, entry) in catalog.entries().iter().enumerate() {
        let path = catalog.path(index);
        assert!(path.components().all(|step| matches!(step, Component::Normal(_))));
        assert!(path.parent().is_none_or(|parent| directories.contains(parent)));
        assert_eq!(catalog.find_exactly(&path).unwrap().start, index);
        directories.extend(entry.is_directory().then(|| path.clone()));
        assert!(paths.insert(path));
    }
    assert_eq!(Encoded::new(catalog.entries(), 1 << 40).decode().unwrap().entries(), catalog.entries());
}

pub fn seeds() -> Vec<Vec<u8>> {
    let entry = |depth, name: &str, kind| Entry { depth, name: name.as_bytes().into(), kind, ..Entry::default() };
    let file = File { bytes: 90, holes: vec![10..20, 80..90].into(), place: 5, stamp: None };
    let link = Kind::Symlink(b"..".as_slice().into());
    let entries =
        [Entry::default(), entry(1, "a", Kind::Directory), entry(2, "b", Kind::File(file)), entry(1, "c", link)];
    let Encoded { entries, places, .. } = Encoded::new(&entries, 0);
    vec![[vec![places.len() as u8], places, entries].concat()]
}
