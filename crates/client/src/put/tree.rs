//! The fifth stage: builds the Merkle tree over the placed blocks.

use bytes::Bytes;
use gridvault_block::{Address, Child};
use tokio::sync::OwnedSemaphorePermit;

use crate::{
    put::place::{
        Placer,
        placed::{Lookup, Placed},
    },
    sealer::Content,
    tree::{Builder, Closing, Pointer},
    upload::{BlockRef, Upload},
};

/// A pointer block that has been claimed in the receipt table.
pub(crate) struct Parent {
    pub block_ref: BlockRef,
    pub children: Vec<Placed>,
    /// It is at the home of this client's own pointer blocks.
    pub is_own: bool,
}

impl Parent {
    /// Its address and its children.
    pub fn described(&self) -> (Address, Vec<Child>) {
        (self.block_ref.address, self.children.iter().map(|it| it.child).collect())
    }

    /// The total size of the children that are leaves, and do not count as done yet.
    pub fn leaf_bytes(&self) -> u64 {
        let leaves = self.children.iter().filter(|it| it.child.subtree.height.is_leaf() && it.lookup != Lookup::InBase);
        leaves.map(|leaf| leaf.child.subtree.bytes).sum()
    }
}

/// Pointer blocks that are stored together, with the new leaves under them.
pub(crate) struct Wave {
    pub parents: Vec<Parent>,
    /// Each missing leaf takes its part of the share with it to the writer.
    pub share: Option<OwnedSemaphorePermit>,
    /// It is the stream's only wave.
    pub is_whole_tree: bool,
}

/// How a block has come into the tree.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// It is the stream's next, and the backup has its data.
    Read,
    /// It is the stream's next, and the backup relies on the grid for it.
    TakenOver,
    /// It is a pointer block that ends where the stream does so far.
    Built,
}

/// Is told of each block of the stream's tree, after its children.
pub(crate) type Watcher<'a> = &'a (dyn Fn(Child, Origin) + Sync);

pub(crate) struct Tree<'a> {
    upload: &'a Upload<'a>,
    /// A small stream has no lists, since sealing it again costs little.
    has_lists: bool,
    watcher: Option<Watcher<'a>>,
    builder: Builder<Placed>,
    /// The pointer blocks of the next wave.
    parents: Vec<Parent>,
    has_begun: bool,
}

impl<'a> Tree<'a> {
    pub fn new(upload: &'a Upload<'a>, is_small: bool, watcher: Option<Watcher<'a>>) -> Self {
        let builder = Builder::new(upload.client().options.chunking, upload.salt());
        Self { upload, has_lists: !is_small, watcher, builder, parents: Vec::new(), has_begun: false }
    }

    /// Returns the pointer blocks that `blocks` complete. If those are the stream's last, it also returns the top block.
    pub fn add(
        &mut self,
        blocks: Vec<Placed>,
        share: Option<OwnedSemaphorePermit>,
        is_last: bool,
        placer: &mut Placer<'_>,
    ) -> (Wave, Option<Placed>) {
        let is_whole_tree = !std::mem::replace(&mut self.has_begun, true) && is_last;
        blocks.into_iter().for_each(|block| self.push(block, placer));
        let top = is_last.then(|| self.close(placer));
        (Wave { parents: std::mem::take(&mut self.parents), share, is_whole_tree }, top)
    }

    fn push(&mut self, block: Placed, placer: &mut Placer<'_>) {
        while let Some(pointer) = self.builder.close_below(block.child.subtree.height.level()) {
            self.add_parents(Some(pointer), placer);
        }
        if !block.child.subtree.height.is_leaf() && block.lookup != Lookup::InBase {
            self.upload.progress.done.add(block.child.subtree.bytes);
        }
        let origin = if block.payload.is_some() { Origin::Read } else { Origin::TakenOver };
        self.watcher.inspect(|watcher| watcher(block.child, origin));
        let hash = self.upload.sealer.hash_for_grouping(block.child.address.hash(), block.id);
        let completed = self.builder.push(block.child, hash, block);
        self.add_parents(completed, placer);
    }

    /// Finishes the tree, and returns its top block.
    fn close(&mut self, placer: &mut Placer<'_>) -> Placed {
        loop {
            match self.builder.close() {
                Closing::Pointer(pointer) => self.add_parents(Some(pointer), placer),
                Closing::Top(top) => return top,
                Closing::Empty => {
                    self.push(placer.lone_leaf(self.upload.sealer.leaf(Content::new(Bytes::new()))), placer);
                }
            }
        }
    }

    /// Whether a pointer block over these `leaves` is to have the list of their ids.
    fn takes_a_list(&self, leaves: &[Placed]) -> bool {
        // A list with gaps could not be made again if it were lost.
        self.has_lists
            && leaves.iter().any(|leaf| leaf.child.subtree.height.is_packed())
            && leaves.iter().all(|leaf| leaf.id.is_some())
    }

    /// Adds a completed pointer block to the wave, and then any ancestors that it completes in turn.
    fn add_parents(&mut self, mut completed: Option<Pointer<Placed>>, placer: &mut Placer<'_>) {
        while let Some(Pointer { mut itself, mut children }) = completed {
            if self.takes_a_list(&children) {
                let list = self.upload.sealer.list(children.iter().map(|leaf| leaf.id));
                children.extend(placer.list(list, &children));
                let described = Vec::from_iter(children.iter().map(|it| it.child));
                itself.address = Address::of(self.upload.salt(), &described, &[]);
            }
            let placed = placer.pointer(itself, &children);
            let block_ref = self.upload.receipts.block_ref(placed.child.address);
            let parent = Parent { block_ref, children, is_own: placed.is_own };
            if parent.block_ref.claim() {
                self.parents.push(parent);
            } else {
                self.upload.progress.done.add(parent.leaf_bytes());
            }
            self.watcher.inspect(|watcher| watcher(placed.child, Origin::Built));
            completed = self.builder.push(placed.child, placed.child.address.hash(), placed);
        }
    }
}
