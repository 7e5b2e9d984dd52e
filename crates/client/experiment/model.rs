use std::{collections::*, sync::{Arc, atomic::*}, time::Duration, os::unix::fs::FileExt, fs, path::Path};
use async_trait::async_trait;
use bytes::Bytes;
use futures::{future::*, StreamExt, stream};
use gridvault_api::{Pace, *};
use gridvault_block::*;
use gridvault_platform::{Host, Job, ProcessUsage};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use crate::{Chunking, Client, Options, put::*, session::Session};
const KEY: ReceiptKey = ReceiptKey([1; 32]);
fn env(n: &str, d: u64) -> u64 { std::env::var(n).map_or(d, |v| v.parse().unwrap()) }
fn streams(dir: &Path) -> BTreeMap<u32, Vec<String>> {
    let mut m = BTreeMap::new();
    for e in fs::read_dir(dir).unwrap() { let e = e.unwrap(); if let Ok(n) = e.file_name().to_str().unwrap().parse() {
        let mut c: Vec<_> = fs::read_dir(e.path()).unwrap().map(|c| c.unwrap().file_name().into_string().unwrap()).collect(); c.sort(); m.insert(n, c); } }
    m
}
fn dump(from: &Path, to: &Path) {
    let all: Vec<_> = streams(from).into_iter().flat_map(|(n, c)| c.into_iter().map(move |c| (n, c))).collect();
    let (next, sizes) = (AtomicUsize::new(0), Mutex::new(HashMap::<u64, u32>::new()));
    let pieces = fs::File::open(from.join("pieces")).unwrap();
    std::thread::scope(|s| for _ in 0..6 { s.spawn(|| while let Some((n, c)) = all.get(next.fetch_add(1, Ordering::Relaxed)) {
        let ext = fs::read(from.join(n.to_string()).join(c)).unwrap();
        let ext: Vec<_> = ext.chunks(8).map(|b| u64::from_le_bytes(b.try_into().unwrap())).collect();
        let (mut buf, mut out) = (Vec::new(), Vec::new());
        let count = ext.len() / 2;
        for (i, e) in ext.chunks(2).enumerate() {
            let at = buf.len(); buf.resize(at + e[1] as usize, 0); pieces.read_exact_at(&mut buf[at..], e[0]).unwrap();
            if buf.len() < 2 << 20 && i + 1 < count { continue }
            let mut start = 0;
            while start < buf.len() && let Some(len) = Chunking::STANDARD.first_leaf(&buf[start..], i + 1 == count) {
                let d = &buf[start..start + len]; start += len;
                let h = xxhash_rust::xxh3::xxh3_64(d);
                let known = sizes.lock().get(&h).copied();
                let cl = known.unwrap_or_else(|| { let l = if crate::chunking::is_run_of_one_byte(d) { 0 } else { Compressed::new(&Bytes::copy_from_slice(d)).bytes.len() as u32 }; sizes.lock().insert(h, l); l });
                out.extend(h.to_le_bytes()); out.extend((len as u32).to_le_bytes()); out.extend(cl.to_le_bytes());
            }
            buf.drain(..start);
        }
        fs::create_dir_all(to.join(n.to_string())).unwrap(); fs::write(to.join(n.to_string()).join(c), out).unwrap();
    }); });
}
#[derive(Default)]
struct State { blocks: HashMap<Address, (Vec<Child>, Subtree, u64)>, roots: Vec<Root>, calls: BTreeMap<&'static str, [u64; 2]>, announced: HashMap<Address, Instant>, sent: u64 }
#[derive(Clone)]
struct Door(Arc<Mutex<State>>, bool);
impl Door {
    fn count(&self, what: &'static str, a: impl IntoIterator<Item = Address>) {
        let h: BTreeSet<_> = a.into_iter().map(|a| a.0[0]).collect(); let l: BTreeSet<_> = h.iter().map(|h| h >> 3).collect();
        let mut s = self.0.lock(); let c = s.calls.entry(what).or_default(); c[0] += l.len() as u64; c[1] += h.len() as u64;
    }
    fn fixed(&self, n: u64) { let mut s = self.0.lock(); let c = s.calls.entry("fixed").or_default(); c[0] += n; c[1] += n; }
    async fn ask(&self, what: &'static str, a: &[Address], will: bool) -> Vec<Answer> {
        self.count(what, a.iter().copied()); sleep(Duration::from_millis(1)).await;
        let r = { let mut s = self.0.lock(); let now = Instant::now();
        a.iter().map(|a| match s.blocks.get(a) { Some(b) => Answer::Stored(KEY.sign(*a, Domain::SHARED, b.1, Epoch::default())),
            None if s.announced.get(a).is_some_and(|t| now - *t < Duration::from_millis(1500)) => Answer::Expected,
            None => { if will { s.announced.insert(*a, now); } Answer::Missing } }).collect() };
        sleep(Duration::from_millis(1)).await; r
    }
}
#[async_trait]
impl BlockApi for Door {
    async fn hello(&self) -> Result<GridInfo> { Ok(GridInfo { domain: Domain::SHARED, salt: Salt::default(), placement: if self.1 { Placement::Grouped } else { Placement::Exact }, epoch: Epoch::default(), gateways: vec![] }) }
    async fn query(&self, a: Vec<Address>) -> Result<Vec<Option<Receipt>>> { Ok(self.ask("query", &a, false).await.iter().map(|a| a.receipt().copied()).collect()) }
    async fn announce(&self, a: Vec<Address>) -> Result<Vec<Answer>> { Ok(self.ask("announce", &a, true).await) }
    async fn probe(&self, a: Vec<Address>) -> Result<Vec<Answer>> { Ok(self.ask("probe", &a, false).await) }
    async fn admit(&self, i: WriteIntent) -> Result<AdmitOutcome> { if i.cost > 1 << 20 && i.addresses.iter().all(|a| a.home() == i.addresses[0].home()) { self.count("admit", [i.addresses[0]]) } Ok(AdmitOutcome::Granted) }
    async fn write(&self, blocks: Vec<NewBlock>, _: Pace) -> Result<Vec<Receipt>> {
        self.count(if blocks[0].children.is_empty() { "write" } else { "wptr" }, blocks.iter().map(|b| b.address));
        let w: usize = blocks.iter().map(NewBlock::weight).sum();
        sleep(Duration::from_millis(env("WRITE_MS", 20) + (w >> 17) as u64)).await;
        let mut s = self.0.lock(); s.sent += w as u64;
        Ok(blocks.iter().map(|b| { let c: Vec<_> = b.children.iter().map(Receipt::child).collect(); let t = Subtree::of(b.compressed.data_bytes as usize, &c).unwrap();
            let size = b.compressed.bytes.len() as u64 * 4 / 3 + 12 * (56 + 36 * c.len() as u64);
            s.blocks.insert(b.address, (c, t, size)); KEY.sign(b.address, Domain::SHARED, t, Epoch::default()) }).collect())
    }
    async fn renew(&self, r: Vec<Receipt>) -> Result<Vec<Receipt>> { Ok(r) }
    async fn derive(&self, r: Receipt, b: Vec<Block>) -> Result<Option<Vec<Receipt>>> { sleep(Duration::from_millis(1)).await; Ok(Some(KEY.derive(Salt::default(), &r, &b)?)) }
    async fn postpone(&self, e: Epoch) -> Result<Epoch> { Ok(e) }
    async fn read(&self, a: Vec<Address>) -> Result<Vec<StoredBlock>> { self.count("read", a.iter().copied()); sleep(Duration::from_millis(2)).await; let s = self.0.lock();
        Ok(a.iter().map(|a| StoredBlock { children: s.blocks[a].0.clone(), compressed: Compressed::new(&Bytes::new()) }).collect()) }
    async fn write_root(&self, _: RootRequest) -> Result<Option<Root>> { todo!() }
    async fn look_up(&self, _: Key, _: Option<Version>) -> Result<Root> { todo!() }
    async fn bases(&self, k: Key) -> Result<Vec<Root>> { self.fixed(env("FIXED", 6)); let s = self.0.lock(); Ok(s.roots.iter().rfind(|r| r.key == k).or(s.roots.last().filter(|_| env("NEIGHBOUR", 1) == 1)).cloned().into_iter().collect()) }
    async fn list(&self, _: ListRequest) -> Result<Listing> { todo!() }
}
#[async_trait]
impl AdminApi for Door { async fn status(&self) -> Result<Status> { todo!() } async fn execute(&self, _: AdminCommand) -> Result<AdminReply> { todo!() } }
#[derive(Default)]
struct One(AtomicU64);
impl Host for One {
    fn spawn_boxed(&self, t: BoxFuture<'static, ()>) { tokio::spawn(t); }
    fn compute_boxed(&self, j: Job) { tokio::spawn(async { j() }); }
    fn wall_clock_ms(&self) -> u64 { 0 }
    fn random(&self) -> u64 { xxhash_rust::xxh3::xxh3_64(&self.0.fetch_add(1, Ordering::Relaxed).to_le_bytes()) }
    fn usage(&self) -> ProcessUsage { ProcessUsage::default() }
}
// mode: 0 in turn, 1 at once, 2 in a new order each night
async fn run(dir: &Path, salt: u64, mode: u64, grouped: bool) -> (u64, [BTreeMap<&'static str, [f64; 2]>; 2], f64) {
    let door = Door(Arc::default(), grouped); let d = door.clone();
    let client = Client::new(Arc::new(One::default()), vec!["a".into()], move |_: &str| Ok(Arc::new(d.clone()) as _), Options::default());
    let mut buf = vec![0u8; 400_000]; blake3::Hasher::new().finalize_xof().fill(&mut buf[..100_000]); let buf = Bytes::from(buf);
    let (bytes, mut calls, mut tops, began) = (AtomicU64::new(0), [BTreeMap::new(), BTreeMap::new()], Vec::new(), Instant::now());
    let all: Vec<_> = streams(dir).into_iter().take(env("NIGHTS", 99) as usize).collect(); let nights = all.len();
    for (i, (night, mut clients)) in all.into_iter().enumerate() {
        if mode == 2 { clients.sort_by_key(|c| xxhash_rust::xxh3::xxh3_64(format!("{c}{night}{salt}").as_bytes())) }
        let put = async |c: &String| {
            let raw = fs::read(dir.join(night.to_string()).join(c)).unwrap();
            let leaf = |r: &[u8]| { let (len, cl) = (u32::from_le_bytes(r[8..12].try_into().unwrap()) as usize, u32::from_le_bytes(r[12..].try_into().unwrap()) as usize);
                bytes.fetch_add(len as u64, Ordering::Relaxed); let from = 100_000 - cl.min(len);
                let address = Address(*blake3::hash(&[&r[..8], &salt.to_le_bytes()].concat()).as_bytes());
                Leaf { child: Child { address, subtree: Subtree { height: 0, bytes: len as u64 } }, data: Some(buf.slice(from..from + len)), is_placed: false } };
            let pace = 8 + xxhash_rust::xxh3::xxh3_64(format!("{c}{night}{salt}").as_bytes()) % 3;
            let leaves = stream::iter(raw.chunks(16 * 32)).then(async |c| { sleep(Duration::from_millis(pace)).await; Ok(c.chunks(16).map(&leaf).collect::<Vec<_>>()) });
            let key: Key = c.parse().unwrap();
            let r = store_leaves(&Session::new(&client), BaseHint::of(&key), false, leaves).await.unwrap();
            door.0.lock().roots.push(Root { key, version: Version(1), address: r.address, bytes: r.subtree.bytes, time_ms: 0, metadata: Default::default(), domain: Default::default(), salt: Default::default(), token: Default::default(), locked_until_ms: 0, held_until_ms: 0, annotation: Default::default() });
            r.address
        };
        let mut t = Vec::new();
        if mode == 1 { t = join_all(clients.iter().map(put)).await } else { for c in &clients { t.push(put(c).await) } }
        if i + 7 >= nights { tops.extend(t) }
        if i == 0 || i + 1 == nights { let gb = bytes.swap(0, Ordering::Relaxed) as f64 / 1e9;
            calls[(i > 0) as usize] = std::mem::take(&mut door.0.lock().calls).into_iter().map(|(k, v)| (k, v.map(|v| v as f64 / gb))).collect(); }
    }
    let (s, mut seen, mut space) = (door.0.lock(), HashSet::new(), 0);
    while let Some(a) = tops.pop() { if seen.insert(a) { let b = &s.blocks[&a]; space += b.2; tops.extend(b.0.iter().map(|c| c.address)) } }
    if env("WHY", 0) == 1 && salt <= 2 { let mut by = HashMap::<_, Vec<_>>::new(); let mut homes = HashMap::<_, u32>::new(); let mut ptr = 0;
        for a in &seen { let b = &s.blocks[a]; if b.0.is_empty() { by.entry(a.hash()).or_default().push((*a, b.2)); *homes.entry(a.home()).or_default() += 1 } else { ptr += b.2 } }
        let mut k = BTreeMap::<_, u64>::new();
        for v in by.values() { let g = v.iter().filter(|(a, _)| homes[&a.home()] > 5).count(); *k.entry((g, v.len() - g)).or_default() += v[0].1 }
        println!("ptr {} MB; (bundled, own) {:?}", ptr >> 20, k.iter().map(|(k, v)| (k, v >> 20)).collect::<Vec<_>>()); }
    (space, calls, began.elapsed().as_secs_f64())
}
pub fn main() {
    let a: Vec<_> = std::env::args().collect();
    if a[1] == "dump" { return dump(a[2].as_ref(), a[3].as_ref()) }
    let go = |dir: &Path, salt, mode, g| tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap().block_on(run(dir, salt, mode, g));
    for spec in &a[1..] {
        let (name, mode) = spec.split_once(':').unwrap_or((spec, "0")); let dir = Path::new("leaves").join(name);
        let cache = dir.join(format!("exact{}", env("NIGHTS", 99)));
        let exact: u64 = fs::read_to_string(&cache).map(|s| s.parse().unwrap()).unwrap_or_else(|_| { let e = go(&dir, 0, 0, false).0; fs::write(&cache, e.to_string()).unwrap(); e });
        let n = env("SALTS", 3);
        let rs: Vec<_> = std::thread::scope(|s| Vec::from_iter((0..n).map(|salt| { let dir = &dir; s.spawn(move || go(dir, salt + 1, mode.parse().unwrap(), env("GROUPED", 1) == 1)) })).into_iter().map(|t| t.join().unwrap()).collect());
        let sp: Vec<_> = rs.iter().map(|r| r.0 as f64 / exact as f64).collect();
        let sum = |p: usize, w: usize| rs.iter().map(|r| r.1[p].values().map(|v| v[w]).sum::<f64>()).sum::<f64>() / n as f64;
        print!("{spec:16} space {:.3} max {:.3} t {:5.1} first {:4.0}/{:4.0} later {:4.0}/{:4.0} ", sp.iter().sum::<f64>() / n as f64, sp.iter().copied().fold(0., f64::max), rs[0].2, sum(0, 0), sum(0, 1), sum(1, 0), sum(1, 1));
        for (k, v) in &rs[0].1[env("PHASE", 1) as usize] { print!(" {k} {:.0}", v[1]) } println!();
    }
}
