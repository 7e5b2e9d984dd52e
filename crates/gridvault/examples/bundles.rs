//! An experiment: writes stdin as bundles of 64 leaves to a local grid of 16 supernodes, and reads them back.
//!
//! The argument is the grid's folder, and `PIDS` lists the nodes' processes. `LEADERS` lists the number of each
//! supernode's leader, from 0, to send each bundle there. With `FRESH`, each bundle has a connection of its own.

#![allow(clippy::all)]
use std::{io::Read, sync::Arc, time::Instant};

use futures::{StreamExt, stream};
use gridvault_api::{BlockApi, NewBlock, Pace};
use gridvault_block::{Block, Compressed};
use gridvault_grpc::{ClientConfig, Remote};

fn cpu(pids: &[String]) -> [f64; 3] {
    let mut sum = [0.0; 3];
    for pid in pids {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
        let f: Vec<_> = stat.rsplit(") ").next().unwrap().split(' ').collect();
        sum[0] += f[11].parse::<f64>().unwrap() / 100.0;
        sum[1] += f[12].parse::<f64>().unwrap() / 100.0;
        sum[2] += f[7].parse::<f64>().unwrap();
    }
    sum
}

async fn timed(name: &str, bytes: usize, work: impl Future<Output = ()>) {
    let pids: Vec<String> = std::env::var("PIDS").unwrap().split(',').map(String::from).collect();
    let me = ["self".to_string()];
    let (a, m, t, gb) = (cpu(&pids), cpu(&me), Instant::now(), bytes as f64 / 1e9);
    work.await;
    let (b, n) = (cpu(&pids), cpu(&me));
    let d = |i: usize| (b[i] - a[i]) / gb;
    print!(
        "{name}: {:.0} MB/s grid {:.2} (u {:.2} s {:.2} pf {:.0}k) cl {:.2} | ",
        gb * 1e3 / t.elapsed().as_secs_f64(),
        d(0) + d(1),
        d(0),
        d(1),
        d(2) / 1e3,
        (n[0] + n[1] - m[0] - m[1]) / gb
    );
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let dir = std::path::PathBuf::from(std::env::args().nth(1).unwrap());
    let mut config = ClientConfig::read(&dir.join("client.toml")).unwrap();
    config.gateways.sort();
    let credentials = config.credentials().unwrap();
    let remotes: Arc<Vec<Remote>> =
        Arc::new(config.gateways.iter().map(|e| Remote::new(e, &credentials, Default::default()).unwrap()).collect());
    let salt = remotes[0].hello().await.unwrap().salt;
    let mut jobs = Vec::new();
    let mut seed = 1u64;
    loop {
        let mut piece = Vec::new();
        if std::io::stdin().lock().take(32 << 20).read_to_end(&mut piece).unwrap() == 0 {
            break;
        }
        seed += 1;
        jobs.push(tokio::task::spawn_blocking(move || {
            let (mut rest, mut out, mut x) = (bytes::Bytes::from(piece), Vec::new(), seed);
            while !rest.is_empty() {
                x = x.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
                let data = rest.split_to(rest.len().min(32768 + (x >> 48) as usize));
                let c = Compressed::new(&data);
                let compressed = Compressed { bytes: bytes::Bytes::copy_from_slice(&c.bytes), ..c };
                out.push(NewBlock { address: Block::leaf(data).address(salt), children: vec![], compressed });
            }
            out
        }));
    }
    let (mut open, mut bundles) = (vec![Vec::new(); 16], Vec::new());
    for job in jobs {
        for block in job.await.unwrap() {
            let b: &mut Vec<NewBlock> = &mut open[block.address.0[0] as usize >> 4];
            b.push(block);
            if b.len() == 64 || b.iter().map(|it| it.weight()).sum::<usize>() > 3_900_000 {
                bundles.push(std::mem::take(b));
            }
        }
    }
    let size = |b: &[Vec<NewBlock>]| b.iter().flatten().map(|it| it.compressed.data_bytes as usize).sum::<usize>();
    let leaders: Option<Vec<usize>> =
        std::env::var("LEADERS").ok().map(|l| l.split(',').map(|n| n.parse().unwrap()).collect());
    let at_once = std::env::var("AT").map_or(16, |n| n.parse().unwrap());
    let (warm, rest) = bundles.split_at(bundles.len() / 4);
    for (name, part) in [("warm", warm), ("write", rest)] {
        let writes = stream::iter(part.iter().cloned().enumerate()).map(|(n, b)| {
            let r = remotes.clone();
            let fresh = std::env::var("FRESH").is_ok();
            let n = leaders.as_ref().map_or(n, |l| l[b[0].address.0[0] as usize >> 4]);
            let own = Remote::new(&config.gateways[n % r.len()], &credentials, Default::default()).unwrap();
            tokio::spawn(async move { if fresh { &own } else { &r[n % r.len()] }.write(b, Pace::Bulk).await.unwrap() })
        });
        timed(name, size(part), writes.buffer_unordered(at_once).for_each(async |r| drop(r.unwrap()))).await;
    }
    let evict = format!(
        "sync -f {0}; find {0} -type f -size +200k -exec dd if={{}} iflag=nocache count=0 status=none \\;",
        dir.display()
    );
    std::process::Command::new("sh").args(["-c", &evict]).status().unwrap();
    let reads = stream::iter(bundles.chunks(3).enumerate()).map(|(n, b)| {
        let (r, addresses): (_, Vec<_>) = (remotes.clone(), b.iter().flatten().map(|it| it.address).collect());
        tokio::spawn(async move {
            let mut done = 0;
            while done < addresses.len() {
                done += r[n % r.len()].read(addresses[done..].to_vec()).await.unwrap().len();
            }
        })
    });
    timed("read", size(&bundles), reads.buffer_unordered(8).for_each(async |r| r.unwrap())).await;
    println!();
}
