//! The users' workload during a random run. They share a few keys and most of their data, so that their operations
//! race.

use std::{io, time::Duration};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use gridvault_api::{
    self as api, AdminCommand, Answer, BlockApi, Grant, Key, NewBlock, Pace, Parity, QueryIntent, RequestId, Retention,
    RootRequest,
};
use gridvault_block::{Block, Compressed, Epoch, Home, Receipt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    access::{AccessActivity, PREFIXES},
    grid::salt_of,
    hostile::Attack,
    nights::Nights,
    parity::set_parities,
    rights,
    user::{User, key},
    world::{Dice, ProcessFault},
};

/// The longest wait for epochs, which a random run may keep from passing.
const LONGEST_WAIT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug)]
pub enum Activity {
    BackUp,
    Replace,
    Restore,
    LookUp,
    List,
    Remove,
    /// Deletes a backup, and makes it again while its blocks are on their way out.
    BringBack,
    /// Its input goes quiet, perhaps for several epochs.
    BackUpSlowly,
    /// The client is frozen in the middle, perhaps until its receipts have expired.
    Oversleep,
    Abandon,
    /// Builds a tree through the block API, using each receipt in the last epoch that honours it. Some receipts are
    /// derived from that of a parent which is then abandoned.
    BuildByHand,
    Collect,
    Scrub,
    ChooseParities,
    /// The next of a series of large backups that share most of their data.
    Night {
        is_dated: bool,
    },
    Access(AccessActivity),
    Attack(Attack),
}

impl Activity {
    pub const ALL: [Self; 13] = [
        Self::BackUp,
        Self::Replace,
        Self::Restore,
        Self::LookUp,
        Self::List,
        Self::Remove,
        Self::BringBack,
        Self::BackUpSlowly,
        Self::Oversleep,
        Self::Abandon,
        Self::BuildByHand,
        Self::Collect,
        Self::Scrub,
    ];
}

pub struct Workload {
    keys: usize,
    /// The keys whose hashes begin below this are sealed.
    sealed_below: u8,
    /// What backups are put together from.
    passages: Vec<Bytes>,
    contents: Mutex<Vec<Bytes>>,
    nights: Nights,
}

impl Workload {
    pub fn new(dice: &Dice, keys: usize) -> Self {
        Self {
            keys,
            sealed_below: dice.pick([0, 0, 128, 255]).unwrap_or_default(),
            passages: (0..dice.within(2..=8)).map(|_| passage(dice)).collect(),
            contents: Mutex::default(),
            nights: Nights::default(),
        }
    }

    /// An activity may fail. Whether it failed in a way that is allowed is checked by `user` and its links.
    #[expect(clippy::disallowed_methods, reason = "the workload's own task belongs to no process")]
    pub async fn perform(&self, user: &User, activity: Activity) {
        let dice = &user.grid.world.dice;
        let keys = (0..self.keys).map(|number| key(&format!("{}key{number}", PREFIXES[number % PREFIXES.len()])));
        let own = dice.pick(keys.clone().filter(|key| rights::may_name(&user.grant, key)));
        let Some(key) = own.filter(|_| dice.chance(0.9)).or_else(|| dice.pick(keys)) else { return };
        // Mostly a key keeps to its kind, so that sealed backups build on each other.
        let user = &user.sealing((key.address().0[0] < self.sealed_below) != dice.chance(0.1));
        tracing::debug!("{activity:?} {key}");
        match activity {
            Activity::BackUp | Activity::Replace => {
                let (content, replace) = (self.content(dice), matches!(activity, Activity::Replace));
                let source = stream::iter([Ok(content.clone())]);
                drop(user.back_up_from(&key, &content, source, replace).await);
                if replace {
                    drop(user.client.list_all(key.as_str(), true).await);
                }
            }
            Activity::Restore => {
                if let Ok(root) = user.client.look_up(&key, None).await {
                    drop(user.restore(&root).await);
                }
            }
            Activity::LookUp => {
                for _ in 0..dice.within(1..=5) {
                    let key = &key;
                    drop(user.call(|link| async move { link.look_up(key.clone(), None).await }).await);
                }
            }
            Activity::List => {
                drop(user.client.list_all(key.as_str(), true).await);
                if let Some(root) = dice.pick(user.roots().await.unwrap_or_default()) {
                    drop(user.client.look_up(&root.key, Some(root.version)).await);
                    drop(user.restore(&root).await);
                }
            }
            Activity::Remove => {
                let version = dice.pick(user.roots().await.unwrap_or_default()).filter(|_| dice.chance(0.5));
                let (key, version) = version.map_or((key, None), |root| (root.key, Some(root.version)));
                drop(user.client.remove(&key, version).await);
            }
            Activity::BringBack => drop(bring_back(user, &key).await),
            Activity::BackUpSlowly => {
                let content = self.content(dice);
                drop(user.back_up_from(&key, &content, trickle(dice, &content, 8_000), false).await);
            }
            Activity::Oversleep => {
                let (content, process) = (self.content(dice), user.process.clone());
                let (awake, asleep) = (dice.millis(5..=500), dice.millis(500..=20_000));
                tokio::spawn(async move {
                    sleep(awake).await;
                    process.strike(ProcessFault::Freeze);
                    sleep(asleep).await;
                    process.resume();
                });
                drop(user.back_up_from(&key, &content, trickle(dice, &content, 300), false).await);
            }
            Activity::Abandon => {
                let content = self.content(dice);
                let backup = user.back_up_from(&key, &content, trickle(dice, &content, 50), false);
                drop(timeout(dice.millis(5..=300), backup).await);
            }
            Activity::BuildByHand => drop(build_by_hand(user, key).await),
            Activity::ChooseParities => {
                drop(set_parities(user, || if dice.chance(0.6) { Parity::Four } else { Parity::Three }).await);
                sleep(dice.millis(100..=8_000)).await;
            }
            Activity::Collect => drop(user.client.execute(AdminCommand::Collect { audit: dice.chance(0.5) }).await),
            Activity::Scrub => drop(user.client.execute(AdminCommand::Scrub).await),
            Activity::Night { is_dated } => drop(self.nights.back_up(user, &key, is_dated).await),
            Activity::Access(activity) => drop(activity.perform(user, &key, self.content(dice)).await),
            Activity::Attack(attack) => drop(attack.perform(user, key).await),
        }
    }

    fn content(&self, dice: &Dice) -> Bytes {
        let mut contents = self.contents.lock();
        if let Some(again) = dice.pick(contents.iter()).filter(|_| dice.chance(0.3)) {
            return again.clone();
        }
        let part = |_| dice.pick(&self.passages).filter(|_| dice.chance(0.7)).cloned().unwrap_or_else(|| passage(dice));
        let content = Bytes::from((0..dice.within(0..=5)).map(part).collect::<Vec<_>>().concat());
        contents.push(content.clone());
        content
    }
}

fn passage(dice: &Dice) -> Bytes {
    // With fewer bits to a byte it compresses, and with none it is a run of zeros.
    let mask = dice.pick([0xff, 0xff, 0x03, 0x03, 0]).unwrap_or_default();
    dice.bytes(dice.scale(100..=2000) as usize).into_iter().map(|byte| byte & mask).collect()
}

/// The content in a few pieces, with a pause after each.
pub fn trickle(dice: &Dice, content: &Bytes, longest_ms: u64) -> impl Stream<Item = io::Result<Bytes>> + use<> {
    let mut rest = content.clone();
    let mut pieces: Vec<_> = (0..2).map(|_| rest.split_to(dice.within(0..=rest.len()))).collect();
    pieces.extend([rest, Bytes::new()]);
    let pauses: Vec<_> = [Duration::ZERO].into_iter().chain((0..3).map(|_| dice.millis(1..=longest_ms))).collect();
    paced(pauses.into_iter().zip(pieces))
}

/// Each piece after its pause.
pub fn paced(pieces: impl IntoIterator<Item = (Duration, Bytes)>) -> impl Stream<Item = io::Result<Bytes>> {
    stream::iter(pieces).then(|(pause, piece)| async move {
        sleep(pause).await;
        Ok(piece)
    })
}

async fn bring_back(user: &User, key: &Key) -> Option<()> {
    let content = user.grid.transcript.content_of(&user.client.look_up(key, None).await.ok()?)?;
    user.client.remove(key, None).await.ok()?;
    let epoch = user.grid.epoch();
    await_epoch(user, Epoch(epoch.0 + user.grid.world.dice.within(1..=4))).await;
    user.back_up(key, &content).await.ok().map(drop)
}

/// The leaves come from a small set, and are compressed either way (R9). Nothing is held, so epochs pass freely.
async fn build_by_hand(user: &User, key: Key) -> api::Result<()> {
    let dice = &user.grid.world.dice;
    let leaves = (0..dice.within(1..=2)).map(|_| store(user, vec![dice.within(0..4); 300].into(), Vec::new()));
    let mut receipts = futures::future::try_join_all(leaves).await?;
    for _ in 0..dice.within(1..=2) {
        receipts = delay_receipts(user, receipts).await?;
        let children = receipts.iter().map(Receipt::child).collect();
        receipts = vec![store(user, Bytes::new(), receipts).await?];
        if dice.chance(0.4) {
            let parent = delay_receipts(user, receipts.clone()).await?[0];
            let blocks = &vec![Block { children, data: Bytes::new() }];
            if let Some(derived) = user.call(|link| async move { link.derive(parent, blocks.clone()).await }).await? {
                user.grid.world.mark("a tree built on derived receipts");
                receipts = derived;
            }
        }
    }
    let receipt = delay_receipts(user, receipts).await?[0];
    retain(user, key, receipt).await.map(drop)
}

/// A request with a new id.
pub async fn new_request(user: &User, key: Key, action: impl Into<api::Action>) -> api::Result<RootRequest> {
    let id = RequestId(u128::from(user.grid.world.dice.any()).to_le_bytes());
    Ok(RootRequest::new(id, user.call(|link| async move { link.hello().await }).await?.epoch, key, action))
}

/// Gives a tree that was made block by block a root, and reads it back. Returns the request.
pub async fn retain(user: &User, key: Key, receipt: Receipt) -> api::Result<RootRequest> {
    let retain = Retention::from_marks(receipt, user.grid.transcript.begin_backup(None));
    let request = &new_request(user, key, retain).await?;
    if let Some(root) =
        user.call(|link| async move { link.commit(Vec::new(), request.clone(), &|| true).await }).await?
    {
        drop(user.restore(&root).await);
    }
    Ok(request.clone())
}

/// The first and the last home, and their neighbours.
pub fn edge_home(dice: &Dice) -> Home {
    Home(dice.pick([0u16, 1, 0xfffe, 0xffff]).unwrap_or_default().to_be_bytes())
}

/// Stores a block at its own hash's home, or at one of a few others. So the same content comes to lie at several.
pub async fn store(user: &User, data: Bytes, children: Vec<Receipt>) -> api::Result<Receipt> {
    let dice = &user.grid.world.dice;
    let compressed = if dice.chance(0.5) { Compressed::new(&data) } else { Compressed::raw(data.clone()) };
    let address =
        Block { children: children.iter().map(Receipt::child).collect(), data }.address(salt_of(user.grant.domain));
    let address = if dice.chance(0.3) { address.at(edge_home(dice)) } else { address };
    if dice.chance(0.7)
        && let [Answer::Stored(hit)] =
            user.call(|link| async move { link.query(vec![address], QueryIntent::Find).await }).await?[..]
    {
        return Ok(hit);
    }
    let block = &NewBlock { address, children, compressed };
    Ok(user.call(|link| async move { link.write(vec![block.clone()], Pace::Prompt).await }).await?[0])
}

/// Often sits on the receipts until their last epoch, or just past it, and sometimes renews them then.
async fn delay_receipts(user: &User, receipts: Vec<Receipt>) -> api::Result<Vec<Receipt>> {
    let dice = &user.grid.world.dice;
    let issued = receipts.iter().map(|receipt| receipt.epoch).min().unwrap_or_default();
    await_epoch(user, Epoch(issued.0 + dice.pick([0, 0, 1, 1, 1, 1, 2]).unwrap_or_default())).await;
    if dice.chance(0.2) {
        let receipts = &receipts;
        return user.call(|link| async move { link.renew(receipts.clone()).await }).await;
    }
    Ok(receipts)
}

pub async fn await_epoch(user: &User, epoch: Epoch) {
    let (dice, deadline) = (&user.grid.world.dice, Instant::now() + LONGEST_WAIT);
    let is_early = || user.grid.epoch() < epoch;
    if is_early() && (user.grid.shape.settings.epoch_every > LONGEST_WAIT / 4 || dice.chance(0.3)) {
        let administrator = user.with_token(user.grid.token(&Grant::founder()));
        drop(administrator.client.execute(AdminCommand::Collect { audit: false }).await);
    }
    while is_early() && Instant::now() < deadline {
        sleep(dice.millis(8..=250)).await;
    }
}
