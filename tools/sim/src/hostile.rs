//! The attacks that a hostile client tries during a random run, with a genuine token and the raw API.
//!
//! To add an attack, give it a variant, a place in [`Attack::ALL`] and an arm in [`Attack::perform`]. What the grid may
//! accept goes through `user.call`, which checks it and enters it in the transcript like an honest call. What it must
//! refuse goes through [`must_refuse`], and anything else through [`unchecked`].
//!
//! The attacks' real check is the rest of the run: the honest users' backups stay correct beside them, and afterwards
//! the grid heals, deletes and collects.

use std::{fmt::Debug, sync::Arc};

use bytes::Bytes;
use futures::future::join_all;
use gridvault_api::{
    Action, AdminApi, AdminCommand, Amendment, Answer, BlockApi, Completeness, Condition, Deletion, Error, Facts,
    Gateway, Grant, Key, ListRequest, MAX_ADDRESSES, MAX_METADATA_BYTES, NewBlock, Pace, QueryIntent, RequestId,
    Result, Retention, Role, RootRequest, Serial, Token, Until, Version,
};
use gridvault_block::{
    Address, Block, Child, Codec, Compressed, Domain, Epoch, Height, Home, MAX_CHILDREN, MAX_DATA_BYTES, MAX_HEIGHT,
    Receipt, Subtree,
};

use crate::{
    grid::salt_of,
    user::{User, key},
    workload::{await_epoch, edge_home, new_request, retain, store},
};

/// The token of [`Attack::PileUpRefusals`], and its quota. Nothing else is sent under that serial number.
pub const CRAMPED: Serial = Serial(u32::MAX - 3);
pub const CRAMPED_ROOM_BYTES: u64 = 1 << 10;
/// Likewise for [`Attack::PileUpHints`].
pub const HOARDER: Serial = Serial(u32::MAX - 2);
pub const HOARDER_ROOM_BYTES: u64 = 8 << 10;

#[derive(Clone, Copy, Debug)]
pub enum Attack {
    ForgedToken,
    /// Tries what its role does not allow.
    Overreach,
    ForgedReceipt,
    /// Uses a genuine receipt of another domain.
    ForeignReceipt,
    StaleReceipt,
    /// Asks for derived receipts to which its own receipt does not entitle it.
    WrongDerivation,
    /// Sends other bytes under the address of a live block.
    WrongHash,
    /// Builds the highest tree, or the largest, and then one more level.
    WrongShape,
    ExtremeSizes,
    /// Asks for the blocks and the versions of other domains, and tries to delete and to lock those.
    Snoop,
    /// Sends the id of a request that has been answered again, with another request.
    ReplayOwnId,
    /// Sends the id of another token's request.
    ReplayOthersId,
    /// Many calls at once, which leave garbage, postpone epochs, and announce blocks that never come.
    Flood,
    /// Many concurrent root requests that are refused, from a token with a small quota. The oracle checks how many are
    /// remembered.
    PileUpRefusals,
    /// Backups under ever new, long keys with many stems, from a token with a small quota. The oracle checks how many
    /// hints they leave. Also asks for the bases of others' keys.
    PileUpHints,
    /// Keeps a tree whose blocks all have one home, with a block that honest users write too.
    CrowdOneHome,
    /// Writes valid zstd that is slow to decode, or that not every reader takes.
    UnusualFrames,
    /// Names one block many times in a write, a query, a renewal, a pointer block and a read.
    Repetitions,
}

impl Attack {
    pub const ALL: &[Self] = &[
        Self::ForgedToken,
        Self::Overreach,
        Self::ForgedReceipt,
        Self::ForeignReceipt,
        Self::StaleReceipt,
        Self::WrongDerivation,
        Self::WrongHash,
        Self::WrongShape,
        Self::ExtremeSizes,
        Self::Snoop,
        Self::ReplayOwnId,
        Self::ReplayOthersId,
        Self::Flood,
        Self::PileUpRefusals,
        Self::CrowdOneHome,
        Self::PileUpHints,
    ];

    /// Those of [`crate::Theme::Greed`].
    pub const GREEDY: &[Self] = &[Self::UnusualFrames, Self::Repetitions];

    /// An error only means that the attack did not get far. A broken promise ends the run.
    pub async fn perform(self, user: &User, key: Key) -> Result<()> {
        user.grid.world.mark(&format!("attack: {self:?}"));
        match self {
            Self::ForgedToken => forge_token(user).await,
            Self::Overreach => overreach(user, key).await,
            Self::ForgedReceipt => misuse(user, key, forge(user, new_leaf(user).await?)).await,
            Self::ForeignReceipt => {
                let elsewhere = if user.grant.domain == Domain::SHARED { Domain(1) } else { Domain::SHARED };
                misuse(user, key, new_leaf(&user.in_domain(elsewhere)).await?).await
            }
            Self::StaleReceipt => use_stale_receipt(user, key).await,
            Self::WrongDerivation => derive_wrongly(user).await,
            Self::WrongHash => send_wrong_bytes(user).await,
            Self::WrongShape => build_tower(user, key).await,
            Self::ExtremeSizes => send_extremes(user, key).await,
            Self::Snoop => snoop(user).await,
            Self::ReplayOwnId => replay_own_id(user, key).await,
            Self::ReplayOthersId => replay_others_id(user).await,
            Self::Flood => flood(user).await,
            Self::PileUpRefusals => pile_up_refusals(user, key).await,
            Self::CrowdOneHome => crowd_one_home(user, key).await,
            Self::PileUpHints => pile_up_hints(user).await,
            Self::UnusualFrames => send_unusual_frames(user).await,
            Self::Repetitions => repeat_a_block(user).await,
        }
    }
}

/// One call with `argument` at any gateway, which the transcript knows nothing of.
async fn unchecked<A, T, F>(user: &User, argument: A, call: fn(Arc<dyn Gateway>, A) -> F) -> Result<T>
where
    A: Clone + Send + 'static,
    T: Send + 'static,
    F: Future<Output = Result<T>> + Send + 'static,
{
    let link = user.link(&user.grid.world.dice.pick(user.grid.nodes()).unwrap_or_default());
    link.call_unchecked(move |_, gateway| call(gateway, argument)).await
}

/// Ends the run if the grid has accepted `what`.
fn must_refuse<T: Debug>(user: &User, what: &str, outcome: Result<T>) {
    if let Ok(answer) = outcome {
        user.grid.world.fail(format!("{what} was accepted from {:?}: {answer:?}", user.grant));
    }
}

async fn write(user: &User, block: NewBlock) -> Result<Vec<Receipt>> {
    unchecked(user, block, |gateway, block| async move { gateway.write(vec![block], Pace::Prompt).await }).await
}

async fn write_root(user: &User, request: RootRequest) -> Result<Option<gridvault_api::Root>> {
    unchecked(user, request, |gateway, request| async move { gateway.commit(Vec::new(), request, &|| true).await })
        .await
}

fn block(user: &User, data: Bytes, children: Vec<Receipt>) -> NewBlock {
    let described = children.iter().map(Receipt::child).collect();
    let address = Block { children: described, data: data.clone() }.address(salt_of(user.grant.domain));
    NewBlock { address, children, compressed: Compressed::raw(data) }
}

async fn new_leaf(user: &User) -> Result<Receipt> {
    store(user, user.grid.world.dice.bytes(20).into(), Vec::new()).await
}

async fn retention(user: &User, key: Key, receipt: Receipt, metadata: Bytes) -> Result<RootRequest> {
    new_request(user, key, Retention::from_marks(receipt, metadata)).await
}

/// The blocks of backups that are certainly live, in all domains.
fn live_blocks(user: &User, count: usize) -> Vec<Address> {
    let transcript = &user.grid.transcript;
    user.grid.world.dice.several(count, transcript.reachable_from(&transcript.certainly_live()))
}

async fn forge_token(user: &User) -> Result<()> {
    let grant = Grant { role: Role::Admin, ..user.grant.clone() };
    let forger = user.with_token(Token { secret: user.token.secret.clone(), ..user.grid.token(&grant) });
    must_refuse(
        user,
        "a forged token",
        unchecked(&forger, (), |gateway, ()| async move { gateway.hello().await }).await,
    );
    Ok(())
}

/// The link knows which of these calls the token has a right to.
async fn overreach(user: &User, own_key: Key) -> Result<()> {
    let (dice, receipt) = (&user.grid.world.dice, new_leaf(user).await?);
    let mut requests = Vec::new();
    if user.grant.role < Role::Write {
        requests.push(retention(user, own_key, receipt, "gvo\x01\x01".into()).await?);
    }
    requests.push(retention(user, key(".gridvault/s3"), receipt, Bytes::new()).await?);
    if let Some(root) = dice.pick(user.grid.transcript.certainly_live()) {
        requests.push(new_request(user, root.key.clone(), Amendment::hold(&root, 0)).await?);
        requests.push(new_request(user, root.key, Deletion::Only(root.version)).await?);
    }
    let link = user.link(&dice.pick(user.grid.nodes()).unwrap_or_default());
    join_all(requests.into_iter().map(|request| link.commit(Vec::new(), request, &|| true))).await;
    let revocation = AdminCommand::RevokeToken { name: Grant::founder().name, serial: Some(Grant::founder().serial) };
    join_all([AdminCommand::Scrub, AdminCommand::ListTokens, revocation].map(|command| link.execute(command))).await;
    drop(link.list(ListRequest { prefix: "db2/key".into(), ..ListRequest::default() }).await);
    link.view().await.map(drop)
}

fn forge(user: &User, genuine: Receipt) -> Receipt {
    let dice = &user.grid.world.dice;
    let forgeries = [
        Receipt { address: live_blocks(user, 1).pop().unwrap_or(Address([0; 32])), ..genuine },
        Receipt { address: genuine.address.at(edge_home(dice)), ..genuine },
        Receipt { domain: Domain::ANY, ..genuine },
        Receipt { subtree: Subtree { height: Height(1), ..genuine.subtree }, ..genuine },
        Receipt { subtree: Subtree { bytes: u64::MAX, ..genuine.subtree }, ..genuine },
        Receipt { epoch: genuine.epoch.next(), ..genuine },
    ];
    let guessed = Receipt { mac: [0; 16], ..genuine };
    dice.pick(forgeries.into_iter().chain([guessed]).filter(|forged| *forged != genuine)).unwrap_or(guessed)
}

/// R1: a receipt that the grid has not given to this domain is good for no parent, no root and no renewal.
async fn misuse(user: &User, key: Key, receipt: Receipt) -> Result<()> {
    must_refuse(user, "a child's bad receipt", write(user, block(user, Bytes::new(), vec![receipt])).await);
    let renewal = unchecked(user, receipt, |gateway, receipt| async move { gateway.renew(vec![receipt]).await });
    must_refuse(user, "a bad receipt to renew", renewal.await);
    let request = retention(user, key, receipt, Bytes::new()).await?;
    must_refuse(user, "a root's bad receipt", write_root(user, request).await);
    Ok(())
}

/// R14. Supernodes may be one epoch behind the grid, so only three epochs on is a receipt stale for all of them.
async fn use_stale_receipt(user: &User, key: Key) -> Result<()> {
    let receipt = new_leaf(user).await?;
    let stale_from = Epoch(receipt.epoch.0 + 3);
    await_epoch(user, stale_from).await;
    if user.grid.epoch() < stale_from {
        return Err(Error::Unavailable("the epochs stand still".into()));
    }
    user.grid.world.mark("an attack with a stale receipt");
    must_refuse(user, "a child's stale receipt", write(user, block(user, Bytes::new(), vec![receipt])).await);
    // A leader that has been deposed may still answer, but only with a receipt that is stale too.
    let renewal = unchecked(user, receipt, |gateway, receipt| async move { gateway.renew(vec![receipt]).await }).await;
    let renewal =
        renewal.and_then(|new| new.into_iter().find(|it| it.epoch > receipt.epoch.next()).ok_or(Error::Expired));
    must_refuse(user, "a stale receipt to renew", renewal);
    let request = retention(user, key, receipt, Bytes::new()).await?;
    must_refuse(user, "a root's stale receipt", write_root(user, request).await);
    Ok(())
}

/// R21: only a genuine receipt, with the very blocks under it, gives further receipts.
async fn derive_wrongly(user: &User) -> Result<()> {
    let pair = async |user: &User| {
        let leaf = new_leaf(user).await?;
        let block = Block { children: vec![leaf.child()], data: Bytes::new() };
        store(user, Bytes::new(), vec![leaf]).await.map(|receipt| (receipt, block))
    };
    let elsewhere = if user.grant.domain == Domain::SHARED { Domain(1) } else { Domain::SHARED };
    let ((receipt, block), (foreign, foreign_block)) = (pair(user).await?, pair(&user.in_domain(elsewhere)).await?);
    let with_child = |child| Block { children: vec![child], data: Bytes::new() };
    let child = block.children[0];
    let moved = Address::at(child.address, Home(child.address.home().0.map(|byte| !byte)));
    for (what, receipt, blocks) in [
        ("a forged receipt", forge(user, receipt), vec![block.clone()]),
        ("another domain's receipt", foreign, vec![foreign_block.clone()]),
        ("another block", receipt, vec![foreign_block.clone()]),
        ("an unrelated block", receipt, vec![block.clone(), foreign_block]),
        ("a child at another home", receipt, vec![with_child(Child { address: moved, ..child })]),
        ("a forged shape", receipt, vec![with_child(Child { subtree: Subtree::leaf(1), ..child })]),
        ("too many blocks", receipt, vec![block; MAX_ADDRESSES + 1]),
    ] {
        let derive =
            |gateway: Arc<dyn Gateway>, (receipt, blocks)| async move { gateway.derive(receipt, blocks).await };
        let derived = unchecked(user, (receipt, blocks), derive).await;
        must_refuse(user, &format!("a derivation with {what}"), derived.and_then(|it| it.ok_or(Error::Expired)));
    }
    Ok(())
}

async fn send_wrong_bytes(user: &User) -> Result<()> {
    let sound = block(user, user.grid.world.dice.bytes(300).into(), Vec::new());
    let (leaf, subtree) = (new_leaf(user).await?, Subtree::leaf(1));
    let repacked = |compressed| NewBlock { compressed, ..sound.clone() };
    let mut blocks = vec![
        repacked(Compressed { codec: Codec::Zstd, ..sound.compressed.clone() }),
        repacked(Compressed { data_bytes: 299, ..sound.compressed.clone() }),
        NewBlock { children: vec![leaf], ..sound.clone() },
        // The parent's hash misstates the size of its child.
        NewBlock { children: vec![leaf], ..block(user, Bytes::new(), vec![Receipt { subtree, ..leaf }]) },
    ];
    blocks.extend(live_blocks(user, 3).into_iter().map(|address| NewBlock { address, ..sound.clone() }));
    for block in blocks {
        must_refuse(user, "a block that is not what its address says", write(user, block).await);
    }
    Ok(())
}

async fn send_unusual_frames(user: &User) -> Result<()> {
    // Honest users write these very blocks.
    let byte = user.grid.world.dice.within(0..4);
    let frame = |window_log: u8, runs: u32, length: u32| {
        let run = |left| [&(length << 3 | 2 | u32::from(left == 0)).to_le_bytes()[..3], &[byte]].concat();
        [vec![0x28, 0xb5, 0x2f, 0xfd, 0, (window_log - 10) << 3], (0..runs).rev().flat_map(run).collect()].concat()
    };
    for bytes in [frame(20, 300, 1), frame(20, 1, 150).repeat(2), frame(31, 1, 300)] {
        let compressed = Compressed { codec: Codec::Zstd, data_bytes: 300, bytes: bytes.into() };
        let block = NewBlock { compressed, ..block(user, vec![byte; 300].into(), Vec::new()) };
        must_refuse(user, "an unusual zstd frame", write(user, block).await);
    }
    Ok(())
}

/// The link checks each answer, of which most come from a record or a reply that was shared or cut short.
async fn repeat_a_block(user: &User) -> Result<()> {
    let dice = &user.grid.world.dice;
    let (link, times) = (user.link(&dice.pick(user.grid.nodes()).unwrap_or_default()), dice.within(2..=16));
    let leaf = block(user, vec![dice.within(0..4); 5].into(), Vec::new());
    link.query(vec![leaf.address; times], QueryIntent::Find).await?;
    let receipts = link.write(vec![leaf; times], Pace::Prompt).await?;
    let receipt = link.renew(receipts).await?[0];
    let wide = store(user, Bytes::new(), vec![receipt; 300]).await?;
    link.read(vec![wide.address; times], &|_| Ok(())).await.map(drop)
}

/// Each level names the one below it once, so that the height reaches its limit, or 16 times, so that the size does.
async fn build_tower(user: &User, key: Key) -> Result<()> {
    let (width, mut top) = (if user.grid.world.dice.chance(0.5) { 1 } else { 16 }, new_leaf(user).await?);
    while top.subtree.height.level() < MAX_HEIGHT && top.subtree.bytes.checked_mul(width as u64).is_some() {
        top = store(user, Bytes::new(), vec![top; width]).await?;
    }
    must_refuse(user, "a tree beyond the limits", write(user, block(user, Bytes::new(), vec![top; width])).await);
    retain(user, key, top).await.map(drop)
}

async fn send_extremes(user: &User, key: Key) -> Result<()> {
    let receipt = new_leaf(user).await?;
    let blocks = [
        block(user, vec![0; MAX_DATA_BYTES + 1].into(), Vec::new()),
        block(user, Bytes::new(), vec![receipt; MAX_CHILDREN + 1]),
    ];
    for block in blocks {
        must_refuse(user, "a block beyond the limits", write(user, block).await);
    }
    let addresses = vec![receipt.address; MAX_ADDRESSES + 1];
    let query =
        unchecked(
            user,
            addresses,
            |gateway, addresses| async move { gateway.query(addresses, QueryIntent::Find).await },
        );
    must_refuse(user, "too long a query", query.await);

    let sound = retention(user, key.clone(), receipt, Bytes::new()).await?;
    let (until, unfinished) =
        (Until::At { time_ms: u64::MAX }, Facts { completeness: Completeness::Unfinished, ..Facts::default() });
    for request in [
        retention(user, key, receipt, vec![0; MAX_METADATA_BYTES + 1].into()).await?,
        RootRequest { epoch: Epoch(u64::MAX), ..sound.clone() },
        sound.clone().with(Retention { annotation: "only for a copy".into(), ..Retention::of(receipt) }),
        sound.clone().with(Retention { facts: unfinished, lock: Some(until), ..Retention::of(receipt) }),
        sound.clone().with(Action::Lock { version: Version(u64::MAX), until }),
    ] {
        must_refuse(user, "a root request out of all bounds", write_root(user, request).await);
    }
    let page = ListRequest { after: Some((sound.key, Version(u64::MAX))), limit: u32::MAX, ..ListRequest::default() };
    unchecked(user, page, |gateway, page| async move { gateway.list(page).await }).await?;
    unchecked(user, Epoch(u64::MAX), |gateway, epoch| async move { gateway.postpone(epoch).await }).await.map(drop)
}

/// The link checks what is read and looked up, and the key's history checks that nothing was deleted or locked.
async fn snoop(user: &User) -> Result<()> {
    let (dice, transcript) = (&user.grid.world.dice, &user.grid.transcript);
    let link = user.link(&dice.pick(user.grid.nodes()).unwrap_or_default());
    let mut addresses = live_blocks(user, 8);
    addresses.retain(|address| transcript.domain_of(address) != Some(user.grant.domain));
    join_all(addresses.iter().map(|address| link.read(vec![*address], &|_| Ok(())))).await;
    let hit = link.query(addresses, QueryIntent::Find).await?.iter().find_map(Answer::receipt).copied();
    must_refuse(user, "a query for another domain's block", hit.ok_or(Error::Expired));

    let foreign = transcript.certainly_live().into_iter().filter(|root| root.domain != user.grant.domain);
    let Some(root) = dice.pick(foreign) else { return Ok(()) };
    drop(link.look_up(root.key.clone(), Some(root.version)).await);
    drop(user.roots().await);
    drop(user.client.lock(&root.key, root.version, Until::After(dice.millis(1..=1_000))).await);
    drop(user.client.delete(&root.key, Deletion::Through(root.version)).await);
    Ok(())
}

/// R2: the second request must do nothing. The key's history would show it if it did.
async fn replay_own_id(user: &User, key: Key) -> Result<()> {
    let answered = retain(user, key, new_leaf(user).await?).await?;
    write_root(user, answered.with(Deletion::Through(Version(u64::MAX)))).await?;
    Ok(())
}

/// It must be taken for a request of its own: the attacker learns nothing, and the other's retry is not disturbed.
async fn replay_others_id(user: &User) -> Result<()> {
    let requests = user.grid.transcript.root_requests().into_iter();
    let (own, others): (Vec<_>, Vec<_>) = requests.partition(|(by, _)| by.serial == user.grant.serial);
    // An id that it has taken before is its own by now.
    let unused = others.into_iter().filter(|(_, other)| own.iter().all(|(_, it)| it.id != other.id));
    let recent = unused.filter(|(_, other)| other.epoch >= user.grid.epoch());
    let Some((_, other)) = user.grid.world.dice.pick(recent) else { return Ok(()) };
    let tag = user.grid.transcript.begin_backup(None);
    let request = &RootRequest { id: other.id, ..retention(user, other.key, new_leaf(user).await?, tag).await? };
    user.call(|link| async move { link.commit(Vec::new(), request.clone(), &|| true).await }).await.map(drop)
}

async fn flood(user: &User) -> Result<()> {
    let (dice, oldest) = (&user.grid.world.dice, Epoch(user.grid.epoch().0.saturating_sub(1)));
    let link = user.link(&dice.pick(user.grid.nodes()).unwrap_or_default());
    let call = async |_| match dice.within(0..4) {
        0 => link.write(vec![block(user, dice.bytes(4).into(), Vec::new())], Pace::Bulk).await.map(drop),
        // Honest users write these very blocks.
        1 => link
            .query(vec![block(user, vec![dice.within(0..4); 300].into(), Vec::new()).address], QueryIntent::Announce)
            .await
            .map(drop),
        2 => link.read(live_blocks(user, 4), &|_| Ok(())).await.map(drop),
        _ => link.postpone(oldest).await.map(drop),
    };
    join_all((0..dice.scale(16..=256)).map(call)).await;
    Ok(())
}

async fn crowd_one_home(user: &User, key: Key) -> Result<()> {
    let (dice, home) = (&user.grid.world.dice, edge_home(&user.grid.world.dice));
    let store_all = async |mut blocks: Vec<NewBlock>| {
        blocks.iter_mut().for_each(|block| block.address = block.address.at(home));
        let blocks = &blocks;
        user.call(|link| async move { link.write(blocks.clone(), Pace::Bulk).await }).await
    };
    let data = (0..dice.scale(4..=64)).map(|_| dice.bytes(100)).chain([vec![dice.within(0..4); 300]]);
    let leaves = store_all(data.map(|data| block(user, data.into(), Vec::new())).collect()).await?;
    let top = store_all(vec![block(user, Bytes::new(), leaves)]).await?[0];
    retain(user, key, top).await.map(drop)
}

/// The deletions name a live version if there is one, since a deletion that succeeds needs no quota.
async fn pile_up_refusals(user: &User, own_key: Key) -> Result<()> {
    let (dice, room_bytes) = (&user.grid.world.dice, Some(CRAMPED_ROOM_BYTES));
    let grant = Grant { serial: CRAMPED, role: Role::Write, prefix: String::new(), room_bytes, ..user.grant.clone() };
    let cramped = user.with_token(user.grid.token(&grant));
    let live = dice.pick(user.grid.transcript.certainly_live().into_iter().filter(|root| root.domain == grant.domain));
    let (key, version) = live.map_or((own_key, Version(1)), |root| (root.key, root.version));
    let (never, missing) = (Some(Condition::Newest(Version(u64::MAX))), Version(u64::MAX));
    let sound = retention(user, key, new_leaf(user).await?, Bytes::new()).await?;
    let deletion = RootRequest { only_if: never, ..sound.clone().with(Deletion::Only(version)) };
    let lock = sound.clone().with(Action::Lock { version: missing, until: Until::At { time_ms: 0 } });
    let kinds = [deletion.clone(), deletion, lock, RootRequest { only_if: never, ..sound }];
    let Some(kind) = dice.pick(kinds) else { return Ok(()) };
    let request = |_| RootRequest { id: RequestId(u128::from(dice.any()).to_le_bytes()), ..kind.clone() };
    for outcome in join_all((0..dice.scale(16..=128)).map(request).map(|it| write_root(&cramped, it))).await {
        must_refuse(user, "a root request that cannot succeed", outcome);
    }
    Ok(())
}

/// The link checks that no base is of another domain, or outside the token's prefix.
async fn pile_up_hints(user: &User) -> Result<()> {
    let (dice, room_bytes) = (&user.grid.world.dice, Some(HOARDER_ROOM_BYTES));
    let link = user.link(&dice.pick(user.grid.nodes()).unwrap_or_default());
    let others = dice.several(4, user.grid.transcript.certainly_live());
    join_all(others.iter().map(|root| link.bases(key(&format!("{}7", root.key))))).await;

    let grant = Grant { serial: HOARDER, role: Role::Write, prefix: String::new(), room_bytes, ..user.grant.clone() };
    let hoarder = user.with_token(user.grid.token(&grant));
    let large = store(user, vec![0; user.grid.shape.limits.hint_from_bytes as usize].into(), Vec::new()).await?;
    for _ in 0..dice.within(1..=4) {
        let numbers = [(); 5].map(|()| dice.within(0..1000).to_string());
        retain(&hoarder, key(&format!("hoard/monday/{}/{}", numbers.join("/"), "x".repeat(100))), large).await?;
    }
    Ok(())
}
