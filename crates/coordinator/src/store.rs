//! What the registry holds besides the lease: the map, the record of acknowledged batches, and the jobs of abandoned
//! supernodes. Each has a key, whose value is a format number and then postcard, which for the map is under zstd.

use std::{io::Read, sync::Arc, time::Duration};

use gridvault_api::{Level, Program, UnspokenLevel};
use gridvault_platform::{MAX_MESSAGE_BYTES, OtherVersion, Registry, RegistryError, Revision};
use gridvault_protocol::{
    limits::MAX_MAP_BYTES,
    map::{GridId, Map},
    placement::Acknowledged,
};

use crate::lost_jobs::{Life, SavedJobs};

pub const MAP_KEY: &str = "map";
const ACKNOWLEDGED_KEY: &str = "acknowledged";
const ACKNOWLEDGED_FORMAT: u8 = 1;
const JOBS_FORMAT: u8 = 1;
/// A map names the same disks again and again, and lower levels cannot match thousands of them.
const ZSTD_LEVEL: i32 = 3;
// A whole map goes to a node in one message, which must also fit the message's other fields.
const _: () = assert!(MAX_MAP_BYTES <= MAX_MESSAGE_BYTES / 4 * 3);
/// Longer than the 7 s that etcd allows itself for a request.
pub const TIMEOUT: Duration = Duration::from_secs(8);

pub struct Store {
    registry: Arc<dyn Registry>,
    pub program: Program,
}

#[derive(Clone)]
pub struct Stored {
    pub revision: Revision,
    pub map: Arc<Map>,
    /// An earlier release wrote it, and could not read the next.
    pub is_in_an_earlier_format: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error(transparent)]
    Registry(#[from] RegistryError),
    #[error("the map in the registry cannot be read: {0}")]
    Format(String),
    #[error("a map of {0} bytes is not stored, since none of over {MAX_MAP_BYTES} can be read back")]
    TooLong(usize),
    #[error(transparent)]
    Level(#[from] UnspokenLevel),
}

impl Store {
    pub fn new(registry: Arc<dyn Registry>, program: Program) -> Self {
        Self { registry, program }
    }

    /// `known` saves decoding a map that has not changed.
    pub async fn read(&self, known: Option<&Stored>) -> Result<Option<Stored>, StoreError> {
        let value = with_timeout(self.registry.get(MAP_KEY)).await?;
        let Some((revision, bytes)) = value else { return Ok(None) };
        if let Some(known) = known.filter(|known| known.revision == revision) {
            return Ok(Some(known.clone()));
        }
        let level = self.check_level(&bytes)?;
        Ok(Some(Stored { revision, map: decode_map(&bytes)?, is_in_an_earlier_format: level.is_none() }))
    }

    /// Returns the level of a stored map, unless that is older than levels or is no map. One of a later level is not
    /// damaged, and must not be rebuilt.
    fn check_level(&self, stored: &[u8]) -> Result<Option<Level>, UnspokenLevel> {
        let is_compressed = |rest: &[u8]| rest.starts_with(&zstd::zstd_safe::MAGICNUMBER.to_le_bytes());
        let level = stored.split_first().filter(|(_, rest)| is_compressed(rest)).map(|(format, _)| Level(*format));
        level.filter(|it| *it >= Level::FIRST).map(|it| self.program.check_speaks(it).map(|()| it)).transpose()
    }

    /// The current revision, for a compare-and-swap that replaces whatever the registry holds.
    pub async fn revision(&self) -> Result<Option<Revision>, StoreError> {
        let (revision, bytes) = with_timeout(self.registry.get(MAP_KEY)).await?.unzip();
        self.check_level(&bytes.unwrap_or_default())?;
        Ok(revision)
    }

    /// Compare-and-swap. `None` if the registry has another revision than `expected`. After an error the swap may still
    /// take effect, but never after a later swap.
    pub async fn swap(&self, expected: Option<Revision>, map: Map) -> Result<Option<Stored>, StoreError> {
        let revision = with_timeout(self.registry.swap(MAP_KEY, expected, encode_map(&map)?.into())).await?;
        Ok(revision.map(|revision| Stored { revision, map: Arc::new(map), is_in_an_earlier_format: false }))
    }

    /// The revision of the record, and what it says of `grid`. Another grid's record says nothing, nor does one that
    /// cannot be decoded. Either is replaced by the next write.
    pub async fn read_acknowledged(&self, grid: GridId) -> Result<(Option<Revision>, Acknowledged), StoreError> {
        let (revision, bytes) = with_timeout(self.registry.get(ACKNOWLEDGED_KEY)).await?.unzip();
        let known = match postcard::from_bytes(&bytes.unwrap_or_default()) {
            Ok::<(u8, GridId, _), _>((ACKNOWLEDGED_FORMAT, of, known)) if of == grid => known,
            _ => Acknowledged::default(),
        };
        Ok((revision, known))
    }

    /// Compare-and-swap. Returns whether the registry had the `expected` revision.
    pub async fn swap_acknowledged(
        &self,
        expected: Option<Revision>,
        grid: GridId,
        known: &Acknowledged,
    ) -> Result<bool, StoreError> {
        let bytes = postcard::to_stdvec(&(ACKNOWLEDGED_FORMAT, grid, known)).map_err(format_error)?;
        Ok(with_timeout(self.registry.swap(ACKNOWLEDGED_KEY, expected, bytes.into())).await?.is_some())
    }

    /// `None` if the registry has none that are of this grid, and can be decoded.
    pub async fn read_jobs(&self, grid: GridId, life: Life) -> Result<Option<SavedJobs>, StoreError> {
        let (_, bytes) = with_timeout(self.registry.get(&jobs_key(life))).await?.unzip();
        Ok(match postcard::from_bytes(&bytes.unwrap_or_default()) {
            Ok::<(u8, GridId, _), _>((JOBS_FORMAT, of, jobs)) if of == grid => Some(jobs),
            _ => None,
        })
    }

    /// Replaces what the registry has, unless another coordinator does so at the same time.
    pub async fn write_jobs(&self, grid: GridId, life: Life, jobs: &SavedJobs) -> Result<(), StoreError> {
        let (key, bytes) = (jobs_key(life), postcard::to_stdvec(&(JOBS_FORMAT, grid, jobs)).map_err(format_error)?);
        let (revision, _) = with_timeout(self.registry.get(&key)).await?.unzip();
        Ok(with_timeout(self.registry.swap(&key, revision, bytes.into())).await.map(drop)?)
    }
}

fn jobs_key((prefix, life): Life) -> String {
    format!("jobs-p{prefix}-{life}")
}

/// What the registry holds under [`MAP_KEY`].
pub fn encode_map(map: &Map) -> Result<Vec<u8>, StoreError> {
    let decompressed = postcard::to_stdvec(map).map_err(format_error)?;
    if decompressed.len() > MAX_MAP_BYTES {
        return Err(StoreError::TooLong(decompressed.len()));
    }
    let compressed = zstd::bulk::compress(&decompressed, ZSTD_LEVEL).map_err(format_error)?;
    Ok([&[map.level.0], &compressed[..]].concat())
}

pub fn decode_map(bytes: &[u8]) -> Result<Arc<Map>, StoreError> {
    let (format, compressed) = bytes.split_first().ok_or_else(|| format_error("it is empty"))?;
    let is_earlier = Map::EARLIER_FORMATS.contains(format);
    if !is_earlier && !Level(*format).is_known() {
        OtherVersion::check("its format", *format, Level::NEWEST.0).map_err(format_error)?;
    }
    let mut decompressor = zstd::Decoder::with_buffer(compressed).map_err(format_error)?.take(MAX_MAP_BYTES as u64 + 1);
    let mut decompressed = Vec::new();
    if decompressor.read_to_end(&mut decompressed).map_err(format_error)? > MAX_MAP_BYTES {
        return Err(format_error("it is too long"));
    }
    let map =
        if is_earlier { Map::from_earlier_format(*format, &decompressed) } else { postcard::from_bytes(&decompressed) };
    map.map(Arc::new).map_err(format_error)
}

pub async fn with_timeout<T>(call: impl Future<Output = Result<T, RegistryError>>) -> Result<T, RegistryError> {
    tokio::time::timeout(TIMEOUT, call).await.unwrap_or_else(|_| Err(RegistryError(format!("not within {TIMEOUT:?}"))))
}

fn format_error(why: impl ToString) -> StoreError {
    StoreError::Format(why.to_string())
}
