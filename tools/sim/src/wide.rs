//! A workload whose trees are far wider or deeper than a backup's, so that garbage collection has to spill to disk.

use bytes::Bytes;
use gridvault_api::{self as api, BlockApi, NewBlock, Pace, RequestId, Retention, RootRequest};
use gridvault_block::{Address, Compressed, Home, MAX_HEIGHT, Receipt, Salt};

use crate::{
    user::{User, key},
    world::Dice,
};

#[derive(Clone, Copy, Debug)]
pub struct WideTree {
    pub leaves: usize,
    /// The pointer blocks just above the leaves.
    pub parents: usize,
    /// How many of the leaves each of those points at. If that is all of them, all have the same children.
    pub fan_out: usize,
    /// The height of the top. Each block between it and the parents points at all the parents again.
    pub height: u8,
    /// Whether all the leaves, and all the parents, are aimed at one home.
    pub aimed_leaves: bool,
    pub aimed_parents: bool,
    /// Whether it gets a root, under the key `wide`, or is abandoned.
    pub rooted: bool,
}

impl WideTree {
    pub(crate) fn draw(dice: &Dice) -> Self {
        let leaves = dice.scale(64..=400) as usize;
        Self {
            leaves,
            parents: dice.within(12..=40),
            fan_out: if dice.chance(0.5) { leaves } else { dice.within(leaves / 8..=leaves) },
            height: if dice.chance(0.2) { dice.within(3..=MAX_HEIGHT) } else { 2 },
            aimed_leaves: dice.chance(0.5),
            aimed_parents: dice.chance(0.5),
            rooted: dice.chance(0.5),
        }
    }

    pub(crate) async fn write(self, user: &User) -> api::Result<()> {
        let dice = &user.grid.world.dice;
        let leaves =
            store(user, (0..self.leaves).map(|_| block(dice, Vec::new(), self.aimed_leaves)).collect()).await?;
        let parent = |_| block(dice, dice.several(self.fan_out, leaves.iter().copied()), self.aimed_parents);
        let parents = store(user, (0..self.parents).map(parent).collect()).await?;
        user.grid.world.mark("wide pointer blocks");
        let mut top = Vec::new();
        for _ in 2..=self.height {
            top = store(user, vec![block(dice, [&parents[..], &top].concat(), false)]).await?;
        }
        if self.rooted {
            let id = RequestId(u128::from(dice.any()).to_le_bytes());
            let epoch = user.call(|link| async move { link.hello().await }).await?.epoch;
            let retain = Retention::from_marks(top[0], user.grid.transcript.begin_backup(None));
            let request = &RootRequest::new(id, epoch, key("wide"), retain);
            user.call(|link| async move { link.commit(Vec::new(), request.clone(), &|| true).await }).await?;
        }
        Ok(())
    }
}

fn block(dice: &Dice, children: Vec<Receipt>, aimed: bool) -> NewBlock {
    let described: Vec<_> = children.iter().map(Receipt::child).collect();
    let data = Bytes::from(dice.bytes(8));
    let address = Address::of(Salt::default(), &described, &data);
    let address = if aimed { address.at(Home([0xe0, 0])) } else { address };
    NewBlock { address, children, compressed: Compressed::raw(data) }
}

async fn store(user: &User, blocks: Vec<NewBlock>) -> api::Result<Vec<Receipt>> {
    let blocks = &blocks;
    user.call(|link| async move { link.write(blocks.clone(), Pace::Prompt).await }).await
}
