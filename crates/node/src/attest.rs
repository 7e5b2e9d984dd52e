//! Fresh evidence that stored blocks can be read, for a writer that is about to rely on them (R6, R10).
//!
//! A survey says which disks hold a supernode's containers, but any of those may have died since, and nobody need have
//! noticed. So a writer is told that a block is stored only after the disks have *attested*, since it asked, that they
//! still work. A leader collects that for its own blocks. A gateway collects it from the whole grid, for a pointer
//! block (`gateway/vouch.rs`).

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use gridvault_protocol::{
    QUORUM,
    map::{Holder, Mount, Supernode},
    report::Spread,
};
use gridvault_wire::{
    Fault,
    peer::{Attest, Attestation},
};

use crate::{Node, rpc::Rpc};

impl Node {
    pub(crate) async fn attest(&self, Attest { holder, terms }: Attest) -> Result<Attestation, Fault> {
        let peer = self.peer(holder)?;
        peer.inventory.check_device().await?;
        // In a later term the fragments may lie on other disks, and another leader may know of a loss.
        let map = self.map.current()?;
        if !terms.iter().all(|(prefix, term)| map.supernodes.get(prefix).is_some_and(|it| it.term <= *term)) {
            return Err(Fault::Fenced);
        }
        let mount = peer.store.mount;
        let whole = terms.into_iter().filter_map(|(prefix, term)| {
            let leader = self.leaders.get(gridvault_protocol::map::Leader { prefix, mount }).ok()?;
            Some((prefix, leader.spreads_if_whole(term)?))
        });
        Ok(Attestation { mount, whole: whole.collect() })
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

    pub fn can_read(&self, spread: &Spread) -> bool {
        spread.iter().flatten().filter(|mount| self.0.contains(mount)).count() >= QUORUM
    }
}

/// Where the containers of the supernode's present term lie, which may be newer than any survey.
pub fn owners(supernode: &Supernode) -> Spread {
    supernode.slots.each_ref().map(|slot| Some((slot.owner, slot.mount?)))
}
