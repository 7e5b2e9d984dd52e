//! A random run of clients that have a standby. Partitions cut some of them off from the first grid, so both grids take
//! backups at once, also of one key. The syncs are cut off too, and both grids have faults.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::{join, join_all, join4};
use gridvault_api::{NewToken, Role, Root, Serial, TwinKey};
use gridvault_client::{Client, Error, MemoryCache, Options, PutOptions, Sealing, SyncOptions, Synced};
use tokio::time::{Instant, sleep, timeout};

use super::{Site, Sites, TIMEOUT, client_of, expect, story::FAULTS};
use crate::{
    access,
    grid::Shape,
    nemesis::Nemesis,
    user::{SECRET, User, key},
    world::Dice,
};

const LENGTH: Duration = Duration::from_secs(120);
const CLIENTS: usize = 4;
const SILENCE: Duration = Duration::from_secs(5);

/// One client, at the first site and at the standby.
struct Twins([(Client, Serial); 2]);

#[derive(Default)]
struct Story {
    /// The content of every backup that has been begun, with the number of its client.
    begun: RefCell<BTreeMap<Bytes, usize>>,
    acknowledged: RefCell<Vec<(Root, Bytes)>>,
    /// When each site has last acknowledged one.
    latest: [Cell<Option<Instant>>; 2],
    at_both_at_once: Cell<usize>,
}

impl Sites {
    /// Panics if a backup is lost. Returns how many were acknowledged within two seconds of one at the other site.
    pub fn fail_over_at_random(seed: u64) -> usize {
        let (mut shape, dice, story) = (Shape { nodes: 14, ..Shape::default() }, Dice::new(seed), Story::default());
        shape.settings.epoch_every = dice.millis(5_000..=30_000);
        shape.settings.split_at_bytes = dice.scale(200_000..=2_000_000);
        shape.leaf_bytes = 1024;
        Self::new(seed, shape).run(async |first, second| {
            let mut clients = Vec::new();
            for number in 0..CLIENTS {
                clients.push(Twins::new([first, second], number).await);
            }
            let writing =
                clients.iter().enumerate().map(|(number, it)| story.write(it, number, &first.grid.world.dice));
            let work = join4(join_all(writing), partition(first, second), sync(first, second), sync(second, first));
            let nemeses = [first, second].map(|site| Nemesis::new(&site.grid, Vec::new()));
            let working = async {
                drop(timeout(LENGTH, work).await);
                nemeses.iter().for_each(|nemesis| nemesis.calm.cancel());
            };
            join(working, join(harm(first, &nemeses[0]), harm(second, &nemeses[1]))).await;
            story.check_the_end([first, second], &clients).await;
        });
        story.at_both_at_once.get()
    }
}

fn name_of(number: usize) -> String {
    format!("client-{number}")
}

impl Twins {
    /// Every other client seals.
    async fn new(sites: [&Site; 2], number: usize) -> Self {
        let mut users = Vec::new();
        for site in sites {
            let (name, (prefix, domain, longest_lock, room_bytes)) = (name_of(number), Default::default());
            let new = NewToken { request: 1, name, role: Role::Append, prefix, domain, longest_lock, room_bytes };
            let token = access::issue(&site.operator, new).await.expect("a token");
            users.push(User::new(&site.grid, &name_of(number), TIMEOUT).with_token(token));
        }
        let twin_key = TwinKey::of([&users[0].token, &users[1].token]);
        Self([0, 1].map(|site| {
            let (client, token) = (client_of(users[site].clone(), None), users[site].grant.serial);
            let sealing = Sealing { secret: SECRET.clone(), token: Some(token), reads_unsealed: false };
            let client = client.with_options(Options { unreachable_timeout: SILENCE, ..client.options() });
            let client = client.with_own_token(Some(token)).with_twin_key(Some(twin_key.clone()));
            (client.with_sealing((number % 2 == 1).then_some(sealing)), token)
        }))
    }
}

async fn harm(site: &Site, nemesis: &Nemesis) {
    let dice = &site.grid.world.dice;
    while let Some(fault) = dice.pick(FAULTS).filter(|_| !nemesis.calm.is_cancelled()) {
        expect(nemesis.inflict(fault).await);
        sleep(dice.millis(5_000..=30_000)).await;
    }
    site.grid.calm();
    expect(site.operator.wait_until_settled().await);
}

/// A cut may lose only the replies, so that a backup is stored at both sites.
async fn partition(first: &Site, second: &Site) {
    let dice = &first.grid.world.dice;
    loop {
        let clients = dice.several(dice.within(1..CLIENTS), (0..CLIENTS).map(name_of));
        let syncs = dice.pick([first, second]).filter(|_| dice.chance(0.6)).map(|site| (site, vec!["user".to_owned()]));
        let mut cuts = Vec::new();
        for (site, side) in [(first, clients)].into_iter().chain(syncs) {
            let (wires, machines) = (&site.grid.world.wires, site.grid.machines());
            let directions = dice.several(dice.within(1..=2), [(&side, &machines), (&machines, &side)]);
            cuts.extend(directions.into_iter().map(|(from, to)| (wires, wires.cut(from, to))));
        }
        sleep(dice.millis(10_000..=50_000)).await;
        cuts.into_iter().for_each(|(wires, cut)| wires.mend(cut));
        sleep(dice.millis(100..=10_000)).await;
    }
}

async fn sync(source: &Site, target: &Site) {
    let dice = &source.grid.world.dice;
    loop {
        // No original is deleted, so no copy may be.
        let options = SyncOptions { deletions: dice.chance(0.5), returns: dice.chance(0.5), ..SyncOptions::default() };
        match timeout(dice.millis(20..=60_000), source.sync_to(target, &options)).await {
            Ok(Ok(reports)) => assert!(!reports.iter().any(|it| matches!(it, Synced::Deleted(_))), "{reports:?}"),
            Ok(Err(Error::TimedOut(_) | Error::InDoubt(_))) | Err(_) => {}
            Ok(Err(error)) => panic!("a sync failed for good: {error}"),
        }
        sleep(dice.millis(100..=8_000)).await;
    }
}

impl Story {
    /// Each backup is an edit of the client's last, whichever site has that, and has its cache.
    async fn write(&self, Twins(twins): &Twins, number: usize, dice: &Dice) {
        let (cache, mut last) = (Arc::new(MemoryCache::default()), dice.bytes(60_000));
        loop {
            let at = dice.within(0..=last.len());
            last.splice(at..last.len().min(at + dice.within(0..3000)), dice.bytes(dice.within(16..3000)));
            let (content, key) =
                (Bytes::from(last.clone()), key(&if dice.chance(0.3) { "shared".into() } else { name_of(number) }));
            self.begun.borrow_mut().insert(content.clone(), number);
            for (site, (client, _)) in twins.iter().enumerate() {
                let options = PutOptions { cache: Some(cache.clone()), ..PutOptions::default() };
                match client.put_bytes(&key, content.clone(), options).await {
                    Ok(stored) => self.note(site, stored.root, content.clone()),
                    Err(Error::TimedOut(_) | Error::InDoubt(_)) => continue,
                    Err(error) => assert!(error.is_expired(), "a backup failed for good: {error}"),
                }
                break;
            }
            sleep(dice.millis(200..=4_000)).await;
        }
    }

    fn note(&self, site: usize, root: Root, content: Bytes) {
        self.acknowledged.borrow_mut().push((root, content));
        self.latest[site].set(Some(Instant::now()));
        let is_at_once = self.latest[1 - site].get().is_some_and(|other| other.elapsed() < Duration::from_secs(2));
        self.at_both_at_once.set(self.at_both_at_once.get() + usize::from(is_at_once));
    }

    /// After one sync each way, both grids have every acknowledged version, and each client believes exactly its own.
    async fn check_the_end(&self, [first, second]: [&Site; 2], clients: &[Twins]) {
        // Requests that are still on their way expire.
        join(first.collect(), second.collect()).await;
        for (source, target) in [(second, first), (first, second)] {
            let reports = source.sync_to(target, &SyncOptions::default()).await.expect("a sync without faults");
            assert!(reports.iter().all(|it| matches!(it, Synced::Copied(_) | Synced::Updated(_))), "{reports:?}");
        }
        let mut kept = Vec::new();
        for (place, site) in [first, second].into_iter().enumerate() {
            site.collect().await;
            let mut contents = BTreeMap::new();
            for root in site.versions().await {
                let (reader, _) = &clients[usize::from(root.facts.seal.is_some())].0[place];
                let content = Bytes::from(reader.get_bytes(&root).await.expect("a restore"));
                let writer =
                    *self.begun.borrow().get(&content).unwrap_or_else(|| panic!("nobody has written {root:?}"));
                for (number, (client, token)) in clients.iter().map(|it| &it.0[place]).enumerate() {
                    assert_eq!(client.has_written(&root, *token), number == writer, "client {number}, and {root:?}");
                }
                assert!(contents.insert(root.id, content).is_none(), "{root:?} is there twice");
            }
            for (root, content) in self.acknowledged.borrow().iter() {
                assert!(contents.get(&root.id) == Some(content), "{root:?} is missing at site {place}, or wrong");
            }
            kept.push(contents);
        }
        assert!(kept[0] == kept[1], "the sites have different versions");
    }
}
