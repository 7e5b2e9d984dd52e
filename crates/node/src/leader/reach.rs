//! A leader's [`SupernodeHealth`], shared by the tasks that feed it and the requests that read it.

use std::{sync::Arc, time::Duration};

use gridvault_block::{Address, Domain};
use gridvault_platform::Host;
use gridvault_protocol::{
    health::{Effect, Event, SupernodeHealth, Unnoted},
    manifest::ContainerId,
    map::Supernode,
    state::{Offer, State},
};
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};

use crate::{Node, failed_reads::tell_owners, rpc::Rpc};

pub struct Reach {
    health: RwLock<SupernodeHealth>,
    is_known: watch::Sender<bool>,
    survey_due: Notify,
    harm_reported: Notify,
    began: Instant,
    supernode: Supernode,
    host: Arc<dyn Host>,
    rpc: Arc<Rpc>,
    unnoted: Arc<Mutex<Unnoted>>,
}

impl Reach {
    pub fn new(node: &Node, supernode: &Supernode) -> Self {
        Self {
            health: RwLock::new(SupernodeHealth::new(supernode.clone())),
            is_known: watch::Sender::default(),
            survey_due: Notify::new(),
            harm_reported: Notify::new(),
            began: Instant::now(),
            supernode: supernode.clone(),
            host: node.host.clone(),
            rpc: node.rpc.clone(),
            unnoted: node.unnoted.clone(),
        }
    }

    pub fn handle(&self, event: Event) {
        // A gateway tells the owners itself, before it answers its client.
        let are_owners_told = matches!(event, Event::ReadFailed(..));
        let mut health = self.health.write();
        for effect in health.handle(event, self.now()) {
            match effect {
                Effect::Survey => {
                    self.ask_for_a_survey();
                    self.harm_reported.notify_one();
                }
                Effect::Report(container) => self.report(container, are_owners_told),
            }
        }
        self.is_known.send_if_modified(|was_known| std::mem::replace(was_known, health.is_known()) != *was_known);
    }

    fn report(&self, container: ContainerId, are_owners_told: bool) {
        let mut unnoted = self.unnoted.lock();
        if !are_owners_told && !unnoted.contains(self.supernode.prefix, container) {
            let (rpc, supernode) = (self.rpc.clone(), self.supernode.clone());
            self.host.spawn(async move { tell_owners(&rpc, &supernode, &[container], &[], &[]).await });
        }
        unnoted.add(self.supernode.prefix, container);
    }

    pub fn read(&self) -> RwLockReadGuard<'_, SupernodeHealth> {
        self.health.read()
    }

    pub fn write(&self) -> RwLockWriteGuard<'_, SupernodeHealth> {
        self.health.write()
    }

    /// The time as the health counts it.
    pub fn now(&self) -> Duration {
        self.began.elapsed()
    }

    pub fn ask_for_a_survey(&self) {
        self.survey_due.notify_one();
    }

    pub async fn until_a_survey_is_due(&self) {
        self.survey_due.notified().await;
    }

    /// A survey waits for the work under way, and what writers are told must not.
    pub async fn until_harm_is_reported(&self) {
        self.harm_reported.notified().await;
    }

    pub async fn until_known(&self) {
        drop(self.is_known.subscribe().wait_for(|is_known| *is_known).await);
    }

    /// See [`SupernodeHealth::offer`].
    pub fn offer(&self, state: &State, domain: Domain, address: &Address) -> Offer {
        self.read().offer(state, domain, address)
    }

    /// See [`SupernodeHealth::is_sound`].
    pub fn is_sound(&self, state: &State, address: &Address) -> bool {
        self.read().is_sound(state, address)
    }
}
