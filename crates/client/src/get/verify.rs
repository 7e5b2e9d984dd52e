//! Verifying a backup by reading each of its blocks.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use gridvault_api::{self as api, Gateway, MAX_ADDRESSES, Root};
use gridvault_block::{Address, Child, Subtree};
use gridvault_seal::BadSeal;

use super::{
    TreeReader, cut_short,
    fetch::read,
    visited::Visited,
    walk::{Step, TreeWalk},
};
use crate::{Client, Error, Part, Progress, Result, session::Session, tree::split_list};

const BLOCKS_AT_ONCE: usize = 32;
const CHECKS_AT_ONCE: usize = 32;

/// What the grid says of a tree.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Wholeness {
    Whole,
    Broken(String),
    /// Only [`Client::verify`] can tell.
    Unknown,
}

/// Where a restore finds the content of deltas that have lost their bases.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Substitute {
    /// In the version's own spare, which is whole, and is kept for as long as the version is.
    Spare,
    /// In other versions, which may be deleted at any time.
    OtherVersions,
    /// The version is sealed, and this client lacks its secret. It has a whole spare of its size, which was not read.
    UnreadSpare,
    /// Likewise sealed, without such a spare. Only its owner can tell whether other versions have that content.
    Unknown,
}

impl Client {
    /// Puts each of `roots` to the check that a backup must pass to commit (R10). That reads no data.
    pub async fn check_trees(&self, roots: &[&Root]) -> Vec<Wholeness> {
        let tops = Vec::from_iter(BTreeSet::from_iter(roots.iter().map(|root| root.address)));
        let (mut groups, mut found) = (Vec::from_iter(tops.chunks(MAX_ADDRESSES)), BTreeMap::new());
        while !groups.is_empty() {
            let checks = Vec::from_iter(groups.drain(..).map(|group| self.check_group(group)));
            for (group, outcome) in stream::iter(checks).buffered(CHECKS_AT_ONCE).collect::<Vec<_>>().await {
                match outcome {
                    Ok(Ok(())) => found.extend(group.iter().map(|top| (*top, Wholeness::Whole))),
                    // The answer does not say which tree has lost a block.
                    Ok(Err(api::Error::Lost(_))) if group.len() > 1 => {
                        groups.extend(group.chunks(group.len().div_ceil(16)))
                    }
                    Ok(Err(api::Error::Lost(why))) => drop(found.insert(group[0], Wholeness::Broken(why))),
                    _ => {}
                }
            }
        }
        roots.iter().map(|root| found.get(&root.address).cloned().unwrap_or(Wholeness::Unknown)).collect()
    }

    /// Has every disk show that it works now. The next status knows of those that do not.
    pub async fn call_the_roll(&self) -> Result<()> {
        self.check_group(&[]).await.1.map(drop)
    }

    /// Returns `tops` with the grid's answer about them.
    async fn check_group<'a>(&self, tops: &'a [Address]) -> (&'a [Address], Result<api::Result<()>>) {
        let check = |gateway: Arc<dyn Gateway>| async move {
            let answer = gateway.check(tops.to_vec(), &|| true).await;
            // The failure of a gateway that is down is no answer, and the next one is asked.
            if answer.as_ref().is_err_and(api::Error::is_retryable) {
                gateway.hello().await?;
            }
            Ok(answer)
        };
        (tops, Session::new(self).check(None, check).await)
    }

    /// Reads and checks every block under `root`. A stream must also be one that [`Client::get`] can restore.
    pub async fn verify(&self, root: &Root, progress: &Progress) -> Result<()> {
        self.unseal(root)?;
        // The download of an empty stream reads no block, so it would verify nothing.
        if root.bytes > 0 {
            match verify_stream(self.open(root).strict(), root, progress).await {
                Err(Error::NotAStream) => {}
                verified => return verified,
            }
        }
        self.verify_blocks(root, progress).await
    }

    /// Like [`Self::verify`], for a caller that must judge everybody's versions. Of one that this client has no secret for,
    /// it checks only that each block is as it was written.
    pub async fn verify_as_far_as_possible(&self, root: &Root, progress: &Progress) -> Result<()> {
        match self.unseal(root) {
            Ok(_) | Err(BadSeal::Forged) => self.verify(root, progress).await,
            Err(BadSeal::Absent) => self.with_sealing(None).verify(root, progress).await,
            Err(BadSeal::NoSecret(_) | BadSeal::OtherSecret { .. }) => self.verify_blocks(root, progress).await,
        }
    }

    /// For a version that has failed [`Self::verify`]: reads it as a restore does, with substitutes. `None` if it cannot
    /// be restored that way either.
    pub async fn verify_with_substitutes(&self, root: &Root, progress: &Progress) -> Result<Option<Substitute>> {
        let unsealed = self.unseal(root);
        let lacks_the_secret = matches!(unsealed, Err(BadSeal::NoSecret(_) | BadSeal::OtherSecret { .. }));
        if !root.facts.has_deltas || (unsealed.is_err() && !lacks_the_secret) {
            return Ok(None);
        }
        let restores = async |reader| match verify_stream(reader, root, progress).await {
            Err(Error::Broken(_) | Error::NotAStream) => Ok(false),
            read => read.map(|()| true),
        };
        if let Ok(key) = root.spare_key() {
            let is_its_own = |it: &Root| ready(it.key == key && it.domain == root.domain);
            for spare in self.list_unfinished(key.as_str()).try_filter(is_its_own).try_collect::<Vec<_>>().await? {
                let is_whole = self.check_trees(&[&spare]).await == [Wholeness::Whole];
                if lacks_the_secret && is_whole && spare.bytes == root.bytes {
                    return Ok(Some(Substitute::UnreadSpare));
                }
                if !lacks_the_secret && is_whole && restores(self.open(root).with_spare(root, spare)).await? {
                    return Ok(Some(Substitute::Spare));
                }
            }
        }
        if lacks_the_secret {
            return Ok(Some(Substitute::Unknown));
        }
        Ok(restores(self.open(root)).await?.then_some(Substitute::OtherVersions))
    }

    /// Whether some list of the leaves under `root` cannot be read. This reads no leaf, and needs no secret.
    pub async fn lacks_a_list(&self, root: &Root) -> Result<bool> {
        let (session, visited) = (Session::leaving_packed(self), Visited::default());
        let (mut walk, may_have_lists) = (TreeWalk::of(root), root.facts.seal.is_some() || root.facts.has_deltas);
        let choose = |part: &Part| Step::to_pointers(part, || visited.is_first(part.child));
        while may_have_lists
            && let Some(visits) = match walk.next(&session, choose).await {
                Err(Error::NotAStream) => None,
                visits => visits?,
            }
        {
            let lists = visits.iter().filter_map(|visit| split_list(&visit.block.as_ref()?.children).1);
            match read(&session, root.salt, &Vec::from_iter(lists.map(|list| (list.address, None)))).await {
                Err(Error::Broken(_)) => return Ok(true),
                lists => drop(lists?),
            }
        }
        Ok(false)
    }

    /// Unlike a [`TreeWalk`], it takes any graph of blocks, and the bases of deltas too.
    async fn verify_blocks(&self, root: &Root, progress: &Progress) -> Result<()> {
        let (session, visited) = (Session::leaving_packed(self), Visited::default());
        let mut unread = vec![Part::top(root).child];
        while !unread.is_empty() {
            let group = unread.split_off(unread.len().saturating_sub(BLOCKS_AT_ONCE));
            let wanted = Vec::from_iter(group.iter().map(|child| (child.address, None)));
            for (Child { subtree, .. }, block) in group.into_iter().zip(read(&session, root.salt, &wanted).await?) {
                unread.extend(block.children.iter().filter(|it| it.subtree != Subtree::LIST && visited.is_first(**it)));
                let bytes = if subtree.height.is_packed() { subtree.bytes } else { block.data.len() as u64 };
                progress.done.add(visited.take_repeated_bytes().saturating_add(bytes));
            }
        }
        Ok(())
    }
}

async fn verify_stream(reader: TreeReader, root: &Root, progress: &Progress) -> Result<()> {
    let (visited, mut left_bytes) = (Arc::<Visited>::default(), root.bytes);
    let mut jobs = reader.download(vec![vec![reader.top.range()]], Some(visited.clone())).jobs;
    let mut count = |read_bytes: u64| {
        let bytes = read_bytes + visited.take_repeated_bytes();
        progress.done.add(bytes);
        left_bytes = left_bytes.saturating_sub(bytes);
    };
    while let Some(job) = jobs.recv().await {
        count(job.await?.iter().map(|leaf| leaf.len() as u64).sum());
    }
    count(0);
    if left_bytes == 0 { Ok(()) } else { Err(cut_short()) }
}
