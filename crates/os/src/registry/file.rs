//! The registry in a local folder. Each key is a file, which is replaced atomically by a rename. A file holds the
//! magic, a checksum of the rest, the format's version, the revision and the value.

use std::{collections::HashMap, io, path::Path, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use gridvault_platform::{Disk, Files, OtherVersion, Registry, RegistryError, Revision};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::OsDisk;

const MAGIC: &[u8; 5] = b"gvreg";
const FORMAT: u8 = 1;

type Register = Option<(Revision, Bytes)>;

/// The embedded registry. Its folder is locked, so it serves one coordinator.
pub struct FileRegistry {
    disk: Arc<dyn Disk>,
    durable: Arc<Mutex<Durable>>,
}

/// A cache of the values whose files are known to be durable. No other value is ever returned.
#[derive(Default)]
struct Durable(HashMap<String, Register>);

impl FileRegistry {
    /// Creates the folder if necessary. This call blocks.
    pub fn open(folder: &Path) -> io::Result<Self> {
        Ok(Self { disk: OsDisk::open(folder)?, durable: Arc::default() })
    }

    async fn run<T: Send + 'static>(
        &self,
        key: &str,
        job: impl FnOnce(&mut Durable, &dyn Files, &str) -> io::Result<T> + Send + 'static,
    ) -> Result<T, RegistryError> {
        let (durable, name) = (self.durable.clone(), file_name(key));
        let outcome = self.disk.run(move |files| job(&mut durable.lock(), files, &name)).await;
        outcome.map_err(|error| RegistryError(format!("{}/{}: {error}", self.disk.label(), file_name(key))))
    }
}

#[async_trait]
impl Registry for FileRegistry {
    async fn get(&self, key: &str) -> Result<Register, RegistryError> {
        self.run(key, Durable::get).await
    }

    async fn swap(
        &self,
        key: &str,
        expected: Option<Revision>,
        value: Bytes,
    ) -> Result<Option<Revision>, RegistryError> {
        self.run(key, move |durable, files, name| {
            if durable.get(files, name)?.map(|(revision, _)| revision) != expected {
                return Ok(None);
            }
            let revision = Revision(expected.map_or(1, |Revision(last)| last.wrapping_add(1)));
            durable.set(files, name, revision, value)?;
            Ok(Some(revision))
        })
        .await
    }
}

impl Durable {
    fn get(&mut self, files: &dyn Files, name: &str) -> io::Result<Register> {
        if let Some(register) = self.0.get(name) {
            return Ok(register.clone());
        }
        // The file is synced first, since its writer may have been killed before the rename was durable.
        let register = match files.sync(name) {
            Ok(()) => Some(decode(&files.read(name, 0, usize::MAX)?)?),
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Err(error) => return Err(error),
        };
        self.0.insert(name.into(), register.clone());
        Ok(register)
    }

    fn set(&mut self, files: &dyn Files, name: &str, revision: Revision, value: Bytes) -> io::Result<()> {
        // The cached value is dropped first: if the write fails part way, only the disk knows which value is current.
        self.0.remove(name);
        let draft = format!("{name}.new");
        files.set_length(&draft, 0)?;
        files.write(&draft, 0, &encode(revision, &value))?;
        // In a real folder, renaming syncs the file's bytes first.
        files.rename(&draft, name)?;
        self.0.insert(name.into(), Some((revision, value)));
        Ok(())
    }
}

fn file_name(key: &str) -> String {
    let escape = |byte: u8| if byte.is_ascii_alphanumeric() { char::from(byte).into() } else { format!("%{byte:02x}") };
    key.bytes().map(escape).collect::<String>() + ".register"
}

fn encode(revision: Revision, value: &[u8]) -> Vec<u8> {
    let checked = [&[FORMAT][..], &revision.0.to_le_bytes(), value].concat();
    [&MAGIC[..], &xxh3_64(&checked).to_le_bytes(), &checked[..]].concat()
}

fn decode(file: &[u8]) -> io::Result<(Revision, Bytes)> {
    let parts = file.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk);
    let sound = parts.filter(|(checksum, checked)| u64::from_le_bytes(**checksum) == xxh3_64(checked));
    let (format, rest) = sound.and_then(|(_, checked)| checked.split_first()).ok_or_else(damaged)?;
    OtherVersion::check("its format", *format, FORMAT)?;
    let (revision, value) = rest.split_first_chunk().ok_or_else(damaged)?;
    Ok((Revision(u64::from_le_bytes(*revision)), Bytes::copy_from_slice(value)))
}

fn damaged() -> io::Error {
    io::Error::other("it is damaged; stop the coordinator, empty its folder and run `gridvault coordinator rebuild`")
}
