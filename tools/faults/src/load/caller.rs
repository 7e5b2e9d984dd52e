//! One client of the raw block API.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::future::BoxFuture;
use gridvault_api::{
    Action, AdminApi, AdminCommand, AdminReply, BlockApi, Deletion, Error, Key, ListRequest, NewBlock, Pace,
    QueryIntent, RequestId, Result, Retention, Root, RootRequest, Until, Version,
};
use gridvault_block::{Address, Compressed, Epoch, Receipt};
use rand::prelude::*;

use super::{Load, account::Account, tap::Tap, tree::Tree};
use crate::record::{Event, Need, Pending, SECOND, Time, now};

/// Longer than the checker's timeout, so that giving up never hides a stall.
const GIVE_UP_AFTER: Time = 90 * SECOND;

pub struct Caller {
    pub load: Arc<Load>,
    pub name: String,
    /// The administrator's, unless a scenario changes it.
    pub account: Account,
    pub dice: StdRng,
    names: u64,
}

impl Caller {
    pub fn new(load: &Arc<Load>, name: String) -> Self {
        let dice = StdRng::from_seed(blake3::hash(format!("{} {name}", load.options.seed).as_bytes()).into());
        Self { load: load.clone(), name, account: load.admin.clone(), dice, names: 0 }
    }

    /// For a call that is to overlap one of ours. It must not make names of its own.
    pub fn companion(&mut self) -> Self {
        Self {
            account: self.account.clone(),
            dice: StdRng::from_rng(&mut self.dice),
            ..Self::new(&self.load, self.name.clone())
        }
    }

    /// For calls that overlap ours, and make names of their own. Each deputy needs another `number`.
    pub fn deputy(&self, number: u32) -> Self {
        Self { account: self.account.clone(), ..Self::new(&self.load, format!("{}-deputy-{number}", self.name)) }
    }

    pub fn note(&self, start: Time, event: Event) {
        self.load.recorder.add(start, &self.name, "", event);
    }

    pub fn begin(&self, unanswered: Event) -> Pending {
        Pending { recorder: self.load.recorder.clone(), start: now(), client: self.name.clone(), event: unanswered }
    }

    /// Whether what began then may go on waiting for the grid.
    pub fn has_time(&self, start: Time) -> bool {
        now() - start < self.load.options.settle_seconds * SECOND
    }

    /// A name that nobody has used, in this run or another.
    pub fn fresh_name(&mut self) -> String {
        self.names += 1;
        format!("{}{}/{}", self.load.prefix, self.name, self.names)
    }

    pub fn key(&self, name: &str) -> Result<Key> {
        format!("{}{name}", self.load.prefix).parse()
    }

    pub fn fresh_tree(&mut self, height: u32) -> Tree {
        Tree::named(self.account.salt, &self.fresh_name(), height)
    }

    /// One of a few trees that all clients use. Each goes out of fashion for some epochs, and then returns.
    pub fn shared_tree(&mut self, height: u32) -> Tree {
        let number = (self.load.epoch().0 + self.dice.random_range(0..3)) % 11;
        let name = format!("{}shared/{height}/{number}/{}", self.load.prefix, self.dice.random_range(0..3));
        Tree::named(self.account.salt, &name, height)
    }

    pub async fn pause(&mut self, milliseconds: Range<u64>) {
        tokio::time::sleep(Duration::from_millis(self.dice.random_range(milliseconds))).await;
    }

    pub async fn wait_for_epoch(&mut self, epoch: u64) {
        while self.load.epoch().0 < epoch {
            self.pause(10..30).await;
        }
    }

    pub fn any_gateway(&mut self) -> Tap {
        let index = self.dice.random_range(0..self.account.gateways.len());
        self.account.tap(&self.load.recorder, &self.name, index)
    }

    /// Starts at any gateway, so one that is cut off from the grid keeps being asked, and then tries each in turn. The
    /// order is random, as a client's is: neighbours in the configuration may share a machine.
    pub async fn retry<T, F: Future<Output = Result<T>>>(&mut self, need: Need, call: impl Fn(Tap) -> F) -> Result<T> {
        let (start, mut order) = (now(), Vec::from_iter(0..self.account.gateways.len()));
        order.shuffle(&mut self.dice);
        let (mut failures, mut last) = (0, String::new());
        loop {
            let gateway = order[failures as usize % order.len()];
            let answer = call(self.account.tap(&self.load.recorder, &self.name, gateway)).await;
            match &answer {
                Err(error) if error.is_retryable() && now() - start < GIVE_UP_AFTER => last = error.to_string(),
                _ if failures == 0 => return answer,
                _ => {
                    self.note(start, Event::Wait { need, failures, last });
                    return answer;
                }
            }
            failures += 1;
            self.pause(0..u64::from(failures.min(10)) * 50).await;
        }
    }

    /// Orders need a coordinator, and no document says how soon there is one. So waiting for it is no offence.
    pub async fn execute(&mut self, command: &AdminCommand) -> Result<AdminReply> {
        let start = now();
        loop {
            match self.any_gateway().execute_with_ticket(command.clone()).await {
                Err(error) if error.is_retryable() && self.has_time(start) => self.pause(100..500).await,
                answer => return answer,
            }
        }
    }

    pub async fn query(&mut self, trees: &[Tree]) -> Result<Vec<Option<Receipt>>> {
        let addresses: &Vec<_> = &trees.iter().map(|tree| tree.address).collect();
        let query = self.retry(Need::Write, |tap| async move { tap.query(addresses.clone(), QueryIntent::Find).await });
        Ok(query.await?.iter().map(|answer| answer.receipt().copied()).collect())
    }

    /// Packs it either way, so that copies of one block differ (R9).
    pub fn pack(&mut self, tree: &Tree, children: Vec<Receipt>) -> NewBlock {
        let compressed =
            if self.dice.random() { Compressed::new(&tree.data) } else { Compressed::raw(tree.data.clone()) };
        NewBlock { address: tree.address, children, compressed }
    }

    pub async fn write(&mut self, blocks: &[NewBlock]) -> Result<Vec<Receipt>> {
        let receipts =
            self.retry(Need::Write, |tap| async move { tap.write(blocks.to_vec(), Pace::Prompt).await }).await?;
        self.load.epoch.fetch_max(receipts.iter().map(|r| r.epoch.0).max().unwrap_or(0), Ordering::Relaxed);
        Ok(receipts)
    }

    pub async fn renew(&mut self, receipts: &[Receipt]) -> Result<Vec<Receipt>> {
        self.retry(Need::Write, |tap| async move { tap.renew(receipts.to_vec()).await }).await
    }

    /// Asks from the top down, and writes what is missing from the bottom up. Sometimes it writes without asking.
    pub fn store_all<'a>(&'a mut self, trees: &'a [Tree]) -> BoxFuture<'a, Result<Vec<Receipt>>> {
        Box::pin(async move {
            let asks = !trees.is_empty() && self.dice.random_ratio(7, 8);
            let hits = if asks { self.query(trees).await? } else { vec![None; trees.len()] };
            let mut missing = Vec::new();
            for (tree, _) in trees.iter().zip(&hits).filter(|(_, hit)| hit.is_none()) {
                let children = self.store_all(&tree.children).await?;
                missing.push(self.pack(tree, children));
            }
            let mut written = if missing.is_empty() { Vec::new() } else { self.write(&missing).await? }.into_iter();
            Ok(hits.into_iter().filter_map(|hit| hit.or_else(|| written.next())).collect())
        })
    }

    pub async fn store(&mut self, tree: &Tree) -> Result<Receipt> {
        self.store_all(std::slice::from_ref(tree)).await?.pop().ok_or_else(too_few_answers)
    }

    /// Reads every block of some trees, but for those in `seen`.
    pub async fn walk(&mut self, mut wanted: Vec<Address>, seen: &mut BTreeSet<Address>) -> Result<()> {
        wanted.retain(|address| seen.insert(*address));
        while !wanted.is_empty() {
            let asked = &wanted[..wanted.len().min(64)];
            let blocks =
                self.retry(Need::Read, |tap| async move { tap.read(asked.to_vec(), &|_| Ok(())).await }).await?;
            if blocks.is_empty() || blocks.len() > asked.len() {
                return Err(too_few_answers());
            }
            wanted.drain(..blocks.len());
            let children = blocks.into_iter().flat_map(|block| block.children).map(|child| child.address);
            wanted.extend(children.filter(|child| seen.insert(*child)));
        }
        Ok(())
    }

    pub async fn read_tree(&mut self, top: Address) -> Result<()> {
        self.walk(vec![top], &mut BTreeSet::new()).await
    }

    /// A request to retain a tree, to delete, or to do both.
    pub fn request(&mut self, key: &Key, retain: Option<Receipt>, delete: Option<Deletion>) -> RootRequest {
        self.request_to(key, |tag| match retain {
            Some(receipt) => Retention { replaces: delete, ..Retention::from_marks(receipt, tag.into()) }.into(),
            None => delete.expect("a request that retains nothing deletes").into(),
        })
    }

    /// `action` is given a tag that no other request has.
    pub fn request_to(&mut self, key: &Key, action: impl FnOnce(String) -> Action) -> RootRequest {
        let tag = self.fresh_name();
        let id = RequestId(std::array::from_fn(|index| blake3::hash(tag.as_bytes()).as_bytes()[index]));
        RootRequest::new(id, self.load.epoch().max(Epoch::FIRST), key.clone(), action(tag))
    }

    pub fn locking_request(&mut self, key: &Key, receipt: Receipt, lock: Option<Until>) -> RootRequest {
        self.request_to(key, |tag| Retention { lock, ..Retention::from_marks(receipt, tag.into()) }.into())
    }

    pub async fn send(&mut self, request: &RootRequest) -> Result<Option<Root>> {
        self.retry(Need::Write, |tap| async move { tap.commit(Vec::new(), request.clone(), &|| true).await }).await
    }

    pub async fn retain(&mut self, key: &Key, receipt: Receipt) -> Result<Root> {
        let request = self.request(key, Some(receipt), None);
        self.send(&request).await?.ok_or_else(too_few_answers)
    }

    pub async fn delete(&mut self, key: &Key, delete: Deletion) -> Result<()> {
        let request = self.request(key, None, Some(delete));
        self.send(&request).await.map(drop)
    }

    pub async fn look_up(&mut self, key: &Key, version: Option<Version>) -> Result<Root> {
        self.retry(Need::Leader, |tap| async move { tap.look_up(key.clone(), version).await }).await
    }

    pub async fn newest(&mut self, key: &Key) -> Result<Option<Version>> {
        match self.look_up(key, None).await {
            Err(Error::NotFound(_)) => Ok(None),
            answer => Ok(Some(answer?.version)),
        }
    }

    pub async fn list(&mut self, prefix: &str) -> Result<Vec<Root>> {
        self.retry(Need::Leader, |tap| async move {
            let (start, answer) = (now(), all_pages(&tap, prefix).await);
            let seen = answer.as_ref().map(|roots| roots.iter().map(Into::into).collect()).map_err(Error::clone);
            tap.recorder.add(start, &tap.client, &tap.endpoint, Event::List { prefix: prefix.into(), answer: seen });
            answer
        })
        .await
    }
}

pub async fn all_pages(tap: &Tap, prefix: &str) -> Result<Vec<Root>> {
    let mut roots: Vec<Root> = Vec::new();
    loop {
        let after = roots.last().map(|root| (root.key.clone(), root.version));
        let page = tap
            .list(ListRequest { prefix: prefix.into(), all_versions: true, after, ..ListRequest::default() })
            .await?;
        roots.extend(page.roots);
        if !page.more {
            return Ok(roots);
        }
    }
}

/// The checker finds the cause in the record. This only ends the scenario that met it.
fn too_few_answers() -> Error {
    Error::Invalid("the answers do not match the questions".into())
}
