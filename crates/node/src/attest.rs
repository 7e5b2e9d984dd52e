//! Fresh evidence that stored blocks can be read (R6, R10).
//!
//! A survey says which disks hold a supernode's containers, but any of those may have died since, and nobody need have
//! noticed. So the disks *attest* that they still work: to a leader that is asked about a few blocks, and in
//! [roll calls](gridvault_protocol::roll_call) of the whole grid.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use gridvault_protocol::{
    QUORUM,
    map::{Holder, Mount, Supernode},
    report::Spread,
    roll_call::{Presence, terms_of},
};
use gridvault_wire::{
    Fault,
    peer::{Attest, Attestation},
    roll_call::{LONGEST_PATIENCE, RollCall},
};
use tokio::time::timeout;

use crate::{Node, peer::Peer, rpc::Rpc};

impl Node {
    pub(crate) async fn attest(&self, Attest { holder, terms }: Attest) -> Result<Attestation, Fault> {
        let peer = self.peer(holder)?;
        // Only the coordinator names no term. It asks before a node is given up (R20).
        let device = &peer.inventory.device;
        if terms.is_empty() { device.at_once().await } else { device.by_sync_if_busy().await }?;
        // In a later term the fragments may lie on other disks, and another leader may know of a loss.
        let map = self.map.current()?;
        if !terms.iter().all(|(prefix, term)| map.supernodes.get(prefix).is_some_and(|it| it.term <= *term)) {
            return Err(Fault::Fenced);
        }
        let mount = peer.store.mount;
        Ok(Attestation { mount })
    }

    /// A leader's word does not wait for its own disk, which is only one of 12.
    pub(crate) async fn answer_roll_call(&self, call: RollCall) -> Result<Presence, Fault> {
        let peers = self.peers();
        let mounts = Vec::from_iter(peers.iter().map(|peer| peer.store.mount));
        let is_for_one_backup = call.only.is_some();
        let check = |peer: Arc<Peer>| {
            // Detached, since a read cannot be called back, and a disk that hangs must not be given more.
            let check = self.host.detach(async move {
                let works = peer.inventory.device.in_turn(is_for_one_backup).await;
                works.then_some((peer.store.id, peer.store.mount))
            });
            timeout(call.patience.min(LONGEST_PATIENCE), check)
        };
        let is_asked = |peer: &Arc<Peer>| {
            !call.heard.contains(&peer.store.mount) && call.only.as_ref().is_none_or(|it| it.contains(&peer.store.id))
        };
        let checks = join_all(peers.into_iter().filter(is_asked).map(check)).await;

        let map = self.map.current()?;
        let word = |it: &Supernode| {
            let mount = it.leading_slot().mount.filter(|mount| mounts.contains(mount))?;
            let leader = self.leaders.get(it.at(mount)).ok()?;
            let is_complete = !map.abandonments.may_lack_blocks(it.prefix, map.collection.epoch);
            let spreads = || leader.spreads_if_whole(it.term).filter(|_| is_complete);
            leader.has_surveyed().then(|| ((it.prefix, it.term), spreads()))
        };
        Ok(Presence {
            has_late_disk: checks.iter().any(Result::is_err),
            disks: checks.into_iter().flatten().flatten().collect(),
            terms: terms_of(&map, call.map, &mounts),
            whole: self
                .leaders
                .prefixes()
                .iter()
                .filter_map(|prefix| map.supernodes.get(prefix))
                .filter_map(word)
                .collect(),
        })
    }
}

/// Waits for one disk's attestation, as long as its node answers pings.
pub async fn ask(rpc: &Arc<Rpc>, request: Attest, timeout: Duration) -> (Holder, Result<Attestation, Fault>) {
    let attestation = tokio::select! {
        biased;
        attestation = rpc.ask(request.holder.node, &request, timeout) => attestation,
        fault = rpc.until_silent(request.holder.node) => Err(fault),
    };
    (request.holder, attestation)
}

/// The mounts that have attested.
#[derive(Default)]
pub struct Attested(BTreeSet<(Holder, Mount)>);

impl Attested {
    pub fn add(&mut self, holder: Holder, mount: Mount) {
        self.0.insert((holder, mount));
    }

    pub fn count(&self, spread: &Spread) -> usize {
        spread.iter().flatten().filter(|mount| self.0.contains(mount)).count()
    }

    /// A survey relies on as few as eight disks only for 8+4 blocks, and then on all of them.
    pub fn can_read(&self, relied_on: &Spread) -> bool {
        self.count(relied_on) >= relied_on.iter().flatten().count().min(QUORUM)
    }
}

/// Where the containers of the supernode's present term lie, which may be newer than any survey.
pub fn owners(supernode: &Supernode) -> Spread {
    supernode.slots.each_ref().map(|slot| Some((slot.owner, slot.mount?)))
}
