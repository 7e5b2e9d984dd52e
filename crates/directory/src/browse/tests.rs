use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use gridvault_client::Piece;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;
use crate::{Encoded, File, Kind, choice::Choice, index::PAGE_BYTES};

fn now<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    work.now_or_never().unwrap()
}

/// Its hard links have so many holes that all but the first leave them out.
fn random_tree(rng: &mut StdRng, count: usize) -> Encoded {
    let (mut entries, mut open) = (vec![Entry::default()], 1);
    for number in 1..count {
        let depth = if rng.random_ratio(1, 12) { rng.random_range(1..=open) } else { open };
        let (file, link) = match rng.random_range(0..100u64) {
            inode @ ..3 => {
                let holes = Vec::from_iter((0..20 + inode).map(|hole| 2 * hole..2 * hole + 1)).into();
                (File { bytes: 99, holes, stamp: None, place: inode }, Some(Box::new((0, inode))))
            }
            bytes => (File { bytes, place: rng.random_range(0..900), ..File::default() }, None),
        };
        let (kind, link) = if rng.random_ratio(1, 6) { (Kind::Directory, None) } else { (Kind::File(file), link) };
        open = depth + u16::from(kind == Kind::Directory);
        entries.push(Entry { depth, name: format!("{number:06}").as_bytes().into(), kind, link, ..Entry::default() });
    }
    let mut encoded = Encoded::new(&entries, 1000);
    encoded.add_missing(&Problem::loss("lost".as_ref(), "no"));
    encoded
}

fn stream_of(encoded: Encoded, page_bytes: u64) -> Vec<u8> {
    let mut stream = vec![0; encoded.contents_bytes as usize];
    for piece in encoded.into_pieces_with(page_bytes).unwrap() {
        if let Piece::Data(data) = piece {
            stream.extend(data);
        }
    }
    stream
}

/// Also returns a count of the bytes that it reads.
fn open(stream: Vec<u8>) -> Result<(Browser, Arc<AtomicU64>)> {
    let (bytes, count) = (stream.len() as u64, Arc::<AtomicU64>::default());
    let counted = count.clone();
    let read = move |Range { start, end }: Range<u64>| {
        counted.fetch_add(end - start, Relaxed);
        std::future::ready(Ok(stream[start as usize..end as usize].to_vec())).boxed()
    };
    Ok((now(Browser::new(Box::new(read), bytes))?, count))
}

#[test]
fn pages_of_any_size_give_the_answers_of_the_whole_catalog() {
    for seed in 0..24 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let encoded = random_tree(rng, 1 + 25 * seed as usize);
        let whole = encoded.decode().unwrap();
        let all =
            Vec::from_iter((0..).map(|index| whole.path(index)).take(whole.entries.len()).zip(whole.entries.clone()));
        let (browser, _) = open(stream_of(encoded, [1, 300, 1500, PAGE_BYTES][seed as usize % 4])).unwrap();
        assert_eq!(now(browser.missing()).unwrap(), [Problem::loss("lost".as_ref(), "no")]);
        for (path, entry) in &all {
            assert_eq!(now(browser.entry(path)).unwrap().as_ref(), Some(entry));
            assert_eq!(now(browser.entry(&path.join("000100x"))).unwrap(), None);
            let under = Vec::from_iter(all.iter().filter(|it| it.0.starts_with(path)).cloned());
            assert_eq!(now(browser.walk(path).try_collect::<Vec<_>>()).unwrap(), under);
            let children = under.into_iter().filter(|it| it.0.parent() == Some(path)).map(|it| it.1);
            assert_eq!(now(browser.children(path)).unwrap(), Vec::from_iter(children));
        }

        let mut typed = Vec::from_iter((0..3).map(|_| all[rng.random_range(0..all.len())].0.clone()));
        let is_meant = |path: &&PathBuf| {
            typed.iter().any(|it| path.starts_with(it))
                || path.iter().any(|name| name.as_encoded_bytes().ends_with(b"17"))
        };
        let meant = Vec::from_iter(all.iter().map(|it| &it.0).filter(is_meant).cloned());
        typed.extend((seed > 0).then(|| "*17".into()));
        let Choice { catalog, chosen, .. } = now(browser.choose(&typed)).unwrap();
        assert_eq!(Vec::from_iter(chosen.into_iter().flatten().map(|index| catalog.path(index))), meant);
    }
}

#[test]
fn one_entry_of_many_costs_a_page() {
    let encoded = random_tree(&mut StdRng::seed_from_u64(1), 200_000);
    let (path, catalog_bytes) = (encoded.decode().unwrap().path(77_777), encoded.entries.len() as u64);
    let (browser, read_bytes) = open(stream_of(encoded, PAGE_BYTES)).unwrap();
    assert_eq!(*now(browser.entry(&path)).unwrap().unwrap().name, *b"077777");
    assert!(catalog_bytes > 50 * PAGE_BYTES && read_bytes.load(Relaxed) < 4 * PAGE_BYTES);
}

#[test]
fn an_altered_index_is_refused_or_stays_within_the_tree() {
    let rng = &mut StdRng::seed_from_u64(2);
    let (stream, mut refusals) = (stream_of(random_tree(rng, 200), 200), 0);
    for _ in 0..3000 {
        let mut altered = stream.clone();
        altered[rng.random_range(1000..1400)] = [b'.', b'/', 0, 2, rng.random()][rng.random_range(0..5)];
        match open(altered).and_then(|(browser, _)| now(browser.choose(&["*".into()]))) {
            Ok(Choice { catalog, .. }) => drop(Encoded::new(catalog.entries(), u64::MAX).decode().unwrap()),
            Err(_) => refusals += 1,
        }
    }
    assert!(refusals > 1000);
}

#[test]
fn a_pattern_that_is_too_complex_is_refused() {
    let (browser, _) = open(stream_of(random_tree(&mut StdRng::seed_from_u64(3), 9), 200)).unwrap();
    let nested = format!("{}x{}", "{a,b".repeat(100), "}".repeat(100));
    assert!(matches!(now(browser.choose(&[nested.into()])), Err(Error::Pattern(..))));
}
