//! What a call costs over gRPC and over the peers' framed TCP: `cargo run --release --example transports`.
//!
//! Both ends are in this process, on loopback, and do nothing with what they carry.

use std::{sync::Arc, time::Instant};

use async_trait::async_trait;
use bytes::Bytes;
use gridvault_api::{Pace, *};
use gridvault_block::{Address, Epoch, Origin, Packed, Receipt};
use gridvault_grpc::Remote;
use gridvault_os::{OsHost, TcpNetwork};
use gridvault_platform::{Host, Lane, Network, Service};
use tokio::{net::TcpListener, task::JoinSet};

struct Sink;

#[async_trait]
impl Service for Sink {
    async fn handle(self: Arc<Self>, _: Bytes) -> Bytes {
        Bytes::new()
    }
}

fn unused<T>() -> Result<T> {
    Err(Error::Invalid("only writes are measured".into()))
}

#[rustfmt::skip]
#[async_trait]
impl BlockApi for Sink {
    async fn write(&self, _: Vec<NewBlock>, _: Pace) -> Result<Vec<Receipt>> { Ok(Vec::new()) }
    async fn hello(&self) -> Result<Welcome> { unused() }
    async fn query(&self, _: Vec<Address>) -> Result<Vec<Option<Receipt>>> { unused() }
    async fn renew(&self, _: Vec<Receipt>) -> Result<Vec<Receipt>> { unused() }
    async fn hold(&self, _: Epoch) -> Result<Epoch> { unused() }
    async fn read(&self, _: Vec<Address>) -> Result<Vec<StoredBlock>> { unused() }
    async fn write_root(&self, _: RootRequest) -> Result<Option<Root>> { unused() }
    async fn look_up(&self, _: Key, _: Option<Version>) -> Result<Root> { unused() }
    async fn list(&self, _: ListRequest) -> Result<Listing> { unused() }
}

#[rustfmt::skip]
#[async_trait]
impl AdminApi for Sink {
    async fn status(&self) -> Result<Status> { unused() }
    async fn order(&self, _: Order) -> Result<Ticket> { unused() }
}

/// Prints the calls a second, and the CPU time of each, while `callers` tasks call for two seconds.
async fn measure<F: Future<Output = ()> + Send>(callers: usize, call: impl Fn() -> F + Clone + Send + 'static) {
    let host = OsHost::current();
    let (started, cpu_before_ms) = (Instant::now(), host.usage().cpu_ms);
    let mut tasks = JoinSet::new();
    for call in vec![call; callers] {
        tasks.spawn(async move {
            let mut calls = 0.0;
            while started.elapsed().as_secs() < 2 {
                call().await;
                calls += 1.0;
            }
            calls
        });
    }
    let calls: f64 = tasks.join_all().await.into_iter().sum();
    let cpu_us = (host.usage().cpu_ms - cpu_before_ms) as f64 * 1000.0;
    print!("{:>14.0}{:>10.1}", calls / started.elapsed().as_secs_f64(), cpu_us / calls);
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (grpc, tcp) = (TcpListener::bind("127.0.0.1:0").await?, TcpListener::bind("127.0.0.1:0").await?);
    let remote = Arc::new(Remote::new(&grpc.local_addr()?.to_string(), &Default::default(), Arc::default())?);
    let (network, peer) = (TcpNetwork::new(), Arc::new(tcp.local_addr()?.to_string()));
    tokio::spawn(gridvault_grpc::serve(grpc, Arc::new(gridvault_api::OpenGate(Arc::new(Sink))), Default::default()));
    tokio::spawn(async { TcpNetwork::new().serve(tcp, "peer".into(), Arc::new(Sink)).await });

    println!("   bytes callers  gRPC calls/s    CPU µs   TCP calls/s    CPU µs");
    for (bytes, callers) in [(100, 1), (100, 64), (8 << 10, 1), (8 << 10, 64), (128 << 10, 16), (1 << 20, 8)] {
        print!("{bytes:>8}{callers:>8}");
        let payload = Bytes::from(vec![7; bytes]);
        let block = NewBlock {
            address: Address([0; 32]),
            children: Vec::new(),
            packed: Packed::raw(payload.clone()),
            origin: Origin::default(),
        };
        let (remote, network, peer) = (remote.clone(), network.clone(), peer.clone());
        measure(callers, move || {
            let (remote, block) = (remote.clone(), block.clone());
            async move { drop(remote.write(vec![block], Pace::Prompt).await.expect("a write")) }
        })
        .await;
        measure(callers, move || {
            let (network, peer, payload) = (network.clone(), peer.clone(), payload.clone());
            // A real message is encoded into a buffer first, so that copy is counted here too.
            async move { drop(network.call(&peer, Lane::Append, payload.to_vec().into()).await.expect("a call")) }
        })
        .await;
        println!();
    }
    Ok(())
}
