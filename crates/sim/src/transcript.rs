//! What the gateways were asked and what they answered, kept apart from the grid so that it can be held against it.
//!
//! Each backup bears a tag of its own as its root's metadata, by which a root that turns up anywhere is traced to it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use gridvault_api::{Key, NewBlock, RequestId, Root, RootRequest, Version};
use gridvault_block::Address;
use parking_lot::Mutex;

use crate::{
    Check,
    history::{Action, Operation, Tick, is_linearizable},
};

#[derive(Default)]
pub struct Transcript(Mutex<Books>);

#[derive(Default)]
struct Books {
    now: Tick,
    backups: BTreeMap<Bytes, Backup>,
    requests: BTreeMap<RequestId, Asked>,
    reads: Vec<(Key, Operation)>,
    children: BTreeMap<Address, Vec<Address>>,
    beyond_the_promise: bool,
}

#[derive(Default)]
struct Backup {
    /// `None` for a tree that was made block by block.
    content: Option<Bytes>,
    request: Option<RequestId>,
    /// Once anybody has seen it.
    root: Option<Root>,
    /// The client has told its user that there is no root.
    denied: bool,
}

struct Asked {
    request: RootRequest,
    began: Tick,
    ended: Option<Tick>,
}

impl Transcript {
    pub fn tick(&self) -> Tick {
        let mut books = self.0.lock();
        books.now += 1;
        books.now
    }

    /// Returns the tag of a new backup.
    pub fn begin_backup(&self, content: Option<Bytes>) -> Bytes {
        let tag = Bytes::from(format!("backup {}", self.tick()));
        self.0.lock().backups.insert(tag.clone(), Backup { content, ..Backup::default() });
        tag
    }

    pub fn deny_backup(&self, tag: &Bytes) {
        self.0.lock().backups.entry(tag.clone()).or_default().denied = true;
    }

    pub fn content_of(&self, root: &Root) -> Option<Bytes> {
        self.0.lock().backups.get(&root.metadata)?.content.clone()
    }

    pub fn blocks_sent(&self, blocks: &[NewBlock]) {
        let children = |block: &NewBlock| block.children.iter().map(|child| child.address).collect();
        self.0.lock().children.extend(blocks.iter().map(|block| (block.address, children(block))));
    }

    pub fn root_asked(&self, request: &RootRequest) {
        let began = self.tick();
        let books = &mut *self.0.lock();
        books.requests.entry(request.id).or_insert_with(|| {
            if let Some(retention) = &request.retain {
                books.backups.entry(retention.metadata.clone()).or_default().request = Some(request.id);
            }
            Asked { request: request.clone(), began, ended: None }
        });
    }

    pub fn root_acknowledged(&self, request: &RootRequest, root: Option<&Root>) -> Check {
        if root.map(|root| &root.metadata) != request.retain.as_ref().map(|retention| &retention.metadata) {
            return Err(format!("P2: {request:?} was answered with {root:?}"));
        }
        root.map_or(Ok(()), |root| self.saw(&request.key, root))?;
        let now = self.tick();
        self.0.lock().requests.entry(request.id).and_modify(|asked| asked.ended = asked.ended.or(Some(now)));
        Ok(())
    }

    pub fn looked_up(&self, began: Tick, key: &Key, asked: Option<Version>, found: Option<&Root>) -> Check {
        found.map_or(Ok(()), |root| self.saw(key, root))?;
        self.read(began, key, Action::LookUp { asked, found: found.map(|root| root.version) });
        Ok(())
    }

    /// `roots` are all the live versions of all keys.
    pub fn listed(&self, began: Tick, roots: &[Root]) -> Check {
        roots.iter().try_for_each(|root| self.saw(&root.key, root))?;
        for key in self.keys() {
            let versions = roots.iter().filter(|root| root.key == key).map(|root| root.version).collect();
            self.read(began, &key, Action::List(versions));
        }
        Ok(())
    }

    /// If so, its blocks may be gone.
    pub fn may_be_retired(&self, root: &Root) -> bool {
        let retires = |request: &RootRequest| request.retire.is_some_and(|retire| retire.names(root.version));
        self.0.lock().requests.values().any(|asked| asked.request.key == root.key && retires(&asked.request))
    }

    pub fn certainly_live(&self) -> Vec<Root> {
        let seen: Vec<_> = self.0.lock().backups.values().filter_map(|backup| backup.root.clone()).collect();
        seen.into_iter().filter(|root| !self.may_be_retired(root)).collect()
    }

    /// More than 3 nodes have been destroyed, so that blocks may be lost.
    pub fn is_beyond_the_promise(&self) -> bool {
        self.0.lock().beyond_the_promise
    }

    pub fn set_beyond_the_promise(&self, beyond: bool) {
        self.0.lock().beyond_the_promise = beyond;
    }

    /// The plain mark phase, with which collection has to agree.
    pub fn reachable_from(&self, roots: &[Root]) -> BTreeSet<Address> {
        let books = self.0.lock();
        let (mut reached, mut edge) = (BTreeSet::new(), roots.iter().map(|root| root.address).collect::<Vec<_>>());
        while let Some(address) = edge.pop() {
            if reached.insert(address) {
                edge.extend(books.children.get(&address).into_iter().flatten());
            }
        }
        reached
    }

    pub fn check_histories(&self) -> Check {
        let keys = self.keys();
        let books = self.0.lock();
        if let Some((tag, _)) = books.backups.iter().find(|(_, backup)| backup.denied && backup.root.is_some()) {
            return Err(format!("P2: {tag:?} has a root, though its client said that none was written"));
        }
        keys.iter().try_for_each(|key| {
            let history = books.history(key);
            if is_linearizable(&history) {
                return Ok(());
            }
            history.iter().for_each(|operation| tracing::error!("{operation:?}"));
            Err(format!("P2: the history of {key} is not linearizable"))
        })
    }

    fn keys(&self) -> BTreeSet<Key> {
        self.0.lock().requests.values().map(|asked| asked.request.key.clone()).collect()
    }

    fn read(&self, began: Tick, key: &Key, action: Action) {
        let ended = Some(self.tick());
        self.0.lock().reads.push((key.clone(), Operation { began, ended, action }));
    }

    fn saw(&self, key: &Key, root: &Root) -> Check {
        let books = &mut *self.0.lock();
        let unasked = || format!("P2: nobody asked for {root:?} under {key}");
        let backup = books.backups.get_mut(&root.metadata).ok_or_else(unasked)?;
        let Asked { request, .. } = backup.request.and_then(|id| books.requests.get(&id)).ok_or_else(unasked)?;
        let address = request.retain.as_ref().map(|retention| retention.receipt.address);
        if (&request.key, key, address) != (&root.key, &root.key, Some(root.address)) {
            return Err(unasked());
        }
        match backup.root.replace(root.clone()) {
            Some(other) if other != *root => Err(format!("P2: one backup made both {other:?} and {root:?}")),
            _ => Ok(()),
        }
    }
}

impl Books {
    fn history(&self, key: &Key) -> Vec<Operation> {
        let writes = self.requests.values().filter(|asked| asked.request.key == *key).map(|asked| {
            let backup = asked.request.retain.as_ref().and_then(|retention| self.backups.get(&retention.metadata));
            let made = backup.filter(|backup| backup.request == Some(asked.request.id));
            let made = made.and_then(|backup| Some(backup.root.as_ref()?.version));
            let action = Action::Write { made, retire: asked.request.retire };
            Operation { began: asked.began, ended: asked.ended, action }
        });
        let reads = self.reads.iter().filter(|(other, _)| other == key).map(|(_, read)| read.clone());
        let mut history: Vec<_> = writes.chain(reads).collect();
        history.sort_by_key(|operation| operation.began);
        history
    }
}
