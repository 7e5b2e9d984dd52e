//! The file of a prepared grid: the registry, each client's night and cache, and each disk's files.
//!
//! It is a row of parts, each behind its length. A page that several files share is saved once.

use std::{
    collections::HashMap,
    fs,
    io::{self, BufReader, BufWriter, Read, Write},
    sync::Arc,
};

use gridvault_platform::Revision;

use crate::{
    disk::{File, PAGE, Page},
    grid::Grid,
};

/// A file's name, its length, and the number of each page that has been written.
type Listed = (String, u64, Vec<Option<usize>>);

pub fn save(grid: &Grid) -> io::Result<()> {
    let mut out = BufWriter::new(fs::File::create(&grid.args.file)?);
    let mut put = |part: postcard::Result<Vec<u8>>| {
        let part = part.map_err(io::Error::other)?;
        out.write_all(&(part.len() as u64).to_le_bytes())?;
        out.write_all(&part)
    };
    let registers = grid.registry.snapshot().into_iter();
    let registers = registers.map(|(key, (revision, value))| (key, revision.0, value.to_vec()));
    put(postcard::to_allocvec(&Vec::from_iter(registers)))?;
    for source in &grid.sources {
        put(source.cache.with_files(|files| postcard::to_allocvec(&(*source.night.lock(), &*files))))?;
    }
    let mut numbers = HashMap::new();
    for disk in grid.disks.lock().iter() {
        let (state, mut new) = (disk.state.lock(), Vec::new());
        let mut number = |page: &Page| {
            let next = numbers.len();
            *numbers.entry(Arc::as_ptr(page)).or_insert_with(|| {
                new.extend_from_slice(&**page);
                next
            })
        };
        let list = |(name, file): (&String, &File)| -> Listed {
            (name.clone(), file.length, file.pages.iter().map(|it| it.as_ref().map(&mut number)).collect())
        };
        put(postcard::to_allocvec(&Vec::from_iter(state.files.iter().map(list))))?;
        put(Ok(new))?;
    }
    out.flush()
}

pub fn load(grid: &Grid) -> io::Result<()> {
    let mut input = BufReader::new(fs::File::open(&grid.args.file)?);
    let mut take = || {
        let (mut length, mut part) = ([0; 8], Vec::new());
        input.read_exact(&mut length)?;
        input.by_ref().take(u64::from_le_bytes(length)).read_to_end(&mut part).map(|_| part)
    };
    let registers: Vec<(String, _, Vec<u8>)> = postcard::from_bytes(&take()?).map_err(io::Error::other)?;
    let registers = registers.into_iter().map(|(key, revision, value)| (key, (Revision(revision), value.into())));
    grid.registry.restore(registers.collect());
    for source in &grid.sources {
        let (night, cached) = postcard::from_bytes(&take()?).map_err(io::Error::other)?;
        *source.night.lock() = night;
        source.cache.with_files(|files| *files = cached);
    }
    let mut pages: Vec<Page> = Vec::new();
    for disk in grid.disks.lock().iter() {
        let listed: Vec<Listed> = postcard::from_bytes(&take()?).map_err(io::Error::other)?;
        pages.extend(take()?.as_chunks::<PAGE>().0.iter().map(|it| Arc::new(*it)));
        let file = |(name, length, numbers): Listed| {
            (name, File::of(length, numbers.iter().map(|it| pages.get((*it)?).cloned()).collect()))
        };
        disk.state.lock().files = listed.into_iter().map(file).collect();
    }
    if take().is_ok() { Err(io::Error::other("it has more clients or disks")) } else { Ok(()) }
}
