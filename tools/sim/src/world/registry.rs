//! A simulated registry. It is linearizable, but across the network, so a compare-and-swap can take effect late or lose
//! its reply.

use std::{collections::BTreeMap, num::NonZero, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use gridvault_platform::{Registry, RegistryError, Revision};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{Miss, Process, Step, World};

const TIMEOUT: Duration = Duration::from_secs(2);

pub type Registers = BTreeMap<String, (Revision, Bytes)>;
type Observer = Box<dyn Fn(&str, &Bytes) + Send + Sync>;

pub struct SimRegistry {
    /// Freeze it for an outage.
    pub process: Arc<Process>,
    registers: Mutex<Registers>,
    observer: Observer,
    sync_time: Mutex<Duration>,
}

impl SimRegistry {
    /// `observer` is shown each key and value as it is stored, and must not call the registry.
    pub fn new(world: &Arc<World>, observer: impl Fn(&str, &Bytes) + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self {
            process: Process::new(world, "registry"),
            registers: Mutex::default(),
            observer: Box::new(observer),
            sync_time: Mutex::default(),
        })
    }

    /// As in etcd on a busy disk, each call then waits for some syncs before it takes effect, and for one afterwards.
    pub fn set_sync_time(&self, time: Duration) {
        *self.sync_time.lock() = time;
    }

    pub fn connect(self: &Arc<Self>, caller: &Arc<Process>) -> Arc<dyn Registry> {
        Arc::new(Connection { registry: self.clone(), caller: caller.clone() })
    }

    pub fn peek(&self, key: &str) -> Option<Bytes> {
        self.registers.lock().get(key).map(|(_, value)| value.clone())
    }

    pub fn snapshot(&self) -> Registers {
        self.registers.lock().clone()
    }

    /// The old revisions come back too, as they do in etcd.
    pub fn restore(&self, snapshot: Registers) {
        *self.registers.lock() = snapshot;
    }
}

struct Connection {
    registry: Arc<SimRegistry>,
    caller: Arc<Process>,
}

impl Connection {
    async fn call<T: Send + 'static>(
        &self,
        syncs: u32,
        work: impl FnOnce(&mut Registers) -> T + Send + 'static,
    ) -> Result<T, RegistryError> {
        let (registry, sync_time) = (self.registry.clone(), *self.registry.sync_time.lock());
        let work = async move {
            let (process, Some(sync_ms)) = (&registry.process, NonZero::new(sync_time.as_millis() as u64)) else {
                return work(&mut registry.registers.lock());
            };
            sleep(sync_time * syncs + Duration::from_millis(process.world.dice.within(0..=sync_ms.get()))).await;
            let outcome = work(&mut registry.registers.lock());
            sleep(Duration::from_millis(process.world.dice.within(0..=sync_ms.get()))).await;
            outcome
        };
        let process = self.registry.process.clone();
        let answer = move || Some((process, work));
        let call = async {
            match self.caller.exchange(&self.registry.process.name, answer).await {
                Err(Miss::Silence) => std::future::pending().await,
                outcome => outcome.ok(),
            }
        };
        timeout(TIMEOUT + sync_time * (syncs + 2), call)
            .await
            .ok()
            .flatten()
            .ok_or_else(|| RegistryError("no reply".into()))
    }
}

#[async_trait]
impl Registry for Connection {
    async fn get(&self, key: &str) -> Result<Option<(Revision, Bytes)>, RegistryError> {
        let key = key.to_owned();
        self.call(0, move |registers| registers.get(&key).cloned()).await
    }

    async fn swap(
        &self,
        key: &str,
        expected: Option<Revision>,
        value: Bytes,
    ) -> Result<Option<Revision>, RegistryError> {
        let (key, caller, registry) = (key.to_owned(), self.caller.clone(), self.registry.clone());
        self.call(3, move |registers| {
            (registers.get(&key).map(|(revision, _)| *revision) == expected).then(|| {
                // Revisions are random, so that nothing can rely on their order.
                let revision = Revision(caller.world.dice.any());
                (registry.observer)(&key, &value);
                registers.insert(key, (revision, value));
                caller.world.step(&caller, Step::Swapped);
                revision
            })
        })
        .await
    }
}
