//! Notes in the cache which leaves a backup has sent, until one of its series ends. A run that is stopped leaves them in the
//! grid, where the next finds them. They would then not count as new, and the morning check would miss ransomware.

use std::{io, sync::Arc, time::Duration};

use gridvault_api::{Key, Series};
use gridvault_client::{Cache, Progress, PutOptions};
use tokio::{sync::Notify, task::spawn_blocking, time::timeout};
use xxhash_rust::xxh3::xxh3_128;

/// A run that is killed forgets what it has sent in this time, and one that succeeds sooner writes nothing.
const NOTE_EVERY: Duration = Duration::from_millis(100);
/// The cache may lie under a mount that hangs.
const PATIENCE: Duration = Duration::from_secs(30);
/// A run that sends more has an unfinished root, which tells how much was new.
const MAX_LEAVES: usize = 1 << 16;

/// Its file has eight bytes of each leaf's hash. A backup does without it if it cannot be read or written.
pub struct Unkept {
    cache: Option<Arc<dyn Cache>>,
    name: String,
    progress: Arc<Progress>,
}

impl Unkept {
    pub fn of(key: &Key, options: &PutOptions) -> Self {
        let series = options.series.clone().unwrap_or_else(|| Series::of(key, options.kind));
        Self {
            cache: options.cache.clone(),
            name: format!("{:064x}", xxh3_128(format!("unkept {series}").as_bytes())),
            progress: options.progress.clone(),
        }
    }

    pub async fn during<T, E>(&self, backup: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let earlier = self.on_disk(read).await.unwrap_or_default();
        self.progress.trace(&earlier, MAX_LEAVES.saturating_sub(earlier.len()));
        let ended = Notify::new();
        let backup = async {
            let outcome = backup.await;
            ended.notify_one();
            outcome
        };
        let noting = async {
            while timeout(NOTE_EVERY, ended.notified()).await.is_err() {
                self.note().await;
            }
        };
        let (outcome, ()) = tokio::join!(backup, noting);
        match outcome {
            Ok(_) => _ = self.on_disk(|cache, name| cache.remove(name)).await,
            Err(_) => self.note().await,
        }
        outcome
    }

    async fn note(&self) {
        let bytes = Vec::from_iter(self.progress.take_traced().into_iter().flat_map(u64::to_le_bytes));
        if !bytes.is_empty() {
            let append = move |cache: &dyn Cache, name: &str| {
                let mut draft = cache.extend(name, name).or_else(|_| cache.create(name))?;
                draft.append(&bytes)?;
                draft.publish()
            };
            self.on_disk(append).await;
        }
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn Cache, &str) -> io::Result<T> + Send + 'static,
    ) -> Option<T> {
        let (cache, name) = (self.cache.clone()?, self.name.clone());
        timeout(PATIENCE, spawn_blocking(move || work(&*cache, &name))).await.ok()?.ok()?.ok()
    }
}

fn read(cache: &dyn Cache, name: &str) -> io::Result<Vec<u64>> {
    let file = cache.open(name)?;
    let mut bytes = vec![0; file.bytes()?.min(8 * MAX_LEAVES as u64) as usize];
    file.read_exact_at(&mut bytes, 0)?;
    Ok(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
}
