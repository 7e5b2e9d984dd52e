//! A thousand nodes and 12,000 clients on a bad day, which no test could afford to run.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use async_trait::async_trait;
use gridvault_api::{
    Backup, DomainFigures, DomainUsage, Error, Flag, Grant, Health, Job, JobState, Kind, LastNight, ListRequest,
    Listing, Margin, NodeStatus, Result, Role, Root, Run, Serial, Series, Status, SupernodeStatus,
};
use gridvault_block::Domain;
use gridvault_monitor::{Backups, Readings, Subject};
use gridvault_protocol::trend::{Sample, Span};
use tokio::net::TcpListener;

pub const TOKEN: &str = "the-token";
pub const ADMIN_TOKEN: &str = "the-administrator";
pub const CLIENT_TOKEN: &str = "a-client-of-the-default-domain";
pub const READER_TOKEN: &str = "a-reader-of-the-default-domain";
/// Nodes choose their own names.
pub const HOSTILE_NAME: &str = "<img src=x>\"\n";
const TIB: u64 = 1 << 40;

struct Described;

pub async fn serve() -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(gridvault_monitor::serve(listener, Default::default(), Arc::new(Described)));
    address
}

/// Looks random.
fn scatter(number: u64, below: u64) -> u64 {
    (number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % below
}

fn node(number: u64) -> NodeStatus {
    let up = ![123, 777].contains(&number);
    NodeStatus {
        name: if number == 123 { HOSTILE_NAME.into() } else { format!("node-{number}") },
        up,
        used_bytes: u64::from(up) * if number < 920 { 28 * TIB + scatter(number, 3000) * (1 << 30) } else { 6 * TIB },
        capacity_bytes: 48 * TIB,
        host: format!("host-{}", number / 2),
        rack: format!("rack-{}", number / 40 + 1),
        disks: 4,
        failed_disks: (number == 402).into(),
        failed_folders: Vec::from_iter((number == 402).then(|| gridvault_api::FailedFolder {
            folder: r#"/srv/"disk" \ 2"#.into(),
            reason: "it completes no writes".into(),
        })),
        slots: 18,
        draining: number == 55,
        ..NodeStatus::default()
    }
}

fn supernode(number: u64, prefix: String, nodes: &[NodeStatus]) -> SupernodeStatus {
    let peers: Vec<_> = (0..12).map(|slot| &nodes[(scatter(number, 1000) + 83 * slot) as usize % 1000]).collect();
    let missing = peers.iter().filter(|peer| !peer.up).count() as u32;
    SupernodeStatus {
        leader: peers[0].name.clone(),
        peers: peers.iter().map(|peer| peer.name.clone()).collect(),
        health: if missing == 0 { Health::Healthy } else { Health::Degraded },
        writable: true,
        fragments: 12 - missing,
        moving_slots: missing,
        compressed_bytes: (20 * TIB) >> (prefix.len() - 10),
        splitting: (470..500).contains(&number),
        prefix,
        ..SupernodeStatus::default()
    }
}

#[async_trait]
impl Subject for Described {
    fn readiness(&self) -> Result<(), &'static str> {
        Err("it is only described")
    }

    async fn admit(&self, token: Option<&str>) -> Result<()> {
        matches!(token, Some(TOKEN | ADMIN_TOKEN | CLIENT_TOKEN | READER_TOKEN))
            .then_some(())
            .ok_or(Error::Denied("that is not the token".into()))
    }

    async fn readings(&self) -> Result<Readings> {
        Ok(Readings::Active(Box::new(self.status().await?), self.domains().await?))
    }

    async fn status(&self) -> Result<Status> {
        let nodes: Vec<_> = (0..1000).map(node).collect();
        let prefixes = (0..1024).flat_map(|number| {
            let ends: &[&str] = if number < 500 { &["0", "1"] } else { &[""] };
            ends.iter().map(move |end| (number, format!("{number:010b}{end}")))
        });
        Ok(Status {
            health: Health::Degraded,
            writable: true,
            margin: Margin { nodes: 2, hosts: 2, racks: 2 },
            write_margin: Margin { nodes: 2, hosts: 2, racks: 1 },
            crowding: Some(gridvault_api::Crowding { domain: "tenant-299".into(), percent: 45 }),
            blocks: 350_000_000_000,
            logical_bytes: 310_000 * TIB,
            compressed_bytes: 20_480 * TIB,
            stored_bytes: 27_500 * TIB,
            pending_bytes: 41 * TIB,
            seconds_left: Some(9000),
            repair_wait_seconds: 480,
            budget_bytes_per_second: 200 << 20,
            coordinator: Some("coordinator-1".into()),
            supernodes: prefixes.map(|(number, prefix)| supernode(number, prefix, &nodes)).collect(),
            nodes,
            ..Status::default()
        })
    }

    async fn recall(&self, span: Span) -> Result<Vec<Sample>> {
        let mut sample = Sample::default();
        let next = |step| {
            sample.at_ms += span.length_ms() / 300;
            sample.pending_bytes = 41 * TIB;
            sample.compressed_bytes = sample.at_ms * (100 * TIB / 86_400_000);
            sample.served.writes.note_success((60 + scatter(step, 20)) << 30, Duration::from_millis(30));
            sample.clone()
        };
        Ok((0..300).map(next).collect())
    }

    fn backups(&self) -> Option<&dyn Backups> {
        Some(self)
    }
}

fn job(number: u64) -> Job {
    let failure = (number % 4000 == 7).then(|| HOSTILE_NAME.to_owned());
    if number == 9007 {
        // It has never been used, and shares its domain and its prefix with others.
        let (token, domain, every_seconds) = ("client-9007".into(), "tenant-225".into(), Some(10));
        return Job {
            token,
            serial: Serial(9007),
            domain,
            every_seconds,
            overdue: true,
            domain_number: Domain(225),
            ..Job::default()
        };
    }
    let key = if number == 3007 { "*/orders.sql" } else { "etc" };
    // Two tokens share a key, which has only versions of the serial 0.
    let shares_a_key = [4320, 4321].contains(&number);
    Job {
        token: format!("client-{number}"),
        serial: Serial((number == 4321).into()),
        domain: format!("tenant-{}", number / 40),
        domain_number: Domain((number / 40) as _),
        key: Some(if shares_a_key {
            "shared".into()
        } else {
            failure.clone().unwrap_or(format!("client-{number}/{key}"))
        }),
        prefix: if shares_a_key { "shared".into() } else { format!("client-{number}/") },
        every_seconds: Some(26 * 3600),
        overdue: number % 3000 == 7,
        state: if failure.is_some() { JobState::Failed } else { JobState::Done },
        last: Some(Backup::default()),
        run: failure.map(|why| Run { heard_ms: 0, failure: Some(why), began_ms: 0 }),
        flag: (number == 99).then_some(Flag::AllNew),
        ..Job::default()
    }
}

#[async_trait]
impl Backups for Described {
    fn grant(&self, token: Option<&str>) -> Result<Grant> {
        let role = match token {
            Some(ADMIN_TOKEN) => Role::Admin,
            Some(CLIENT_TOKEN) => Role::Write,
            Some(READER_TOKEN) => Role::Read,
            _ => Role::Watch,
        };
        Ok(Grant { role, ..Grant::founder() })
    }

    async fn last_night(&self) -> Result<LastNight> {
        Ok(LastNight { jobs: (0..12_000).map(job).collect(), ..LastNight::default() })
    }

    async fn domains(&self) -> Result<Vec<DomainFigures>> {
        let usage = |number| DomainUsage { stored_bytes: number * TIB, ..DomainUsage::default() };
        Ok((0..300)
            .map(|it| DomainFigures {
                name: format!("tenant-{it}"),
                number: Domain(it as _),
                usage: usage(it),
                quota_bytes: (it == 3).then_some(2 * TIB),
            })
            .collect())
    }

    async fn list(&self, _: Grant, request: ListRequest) -> Result<Listing> {
        let ends: &[_] = if request.for_one_key { &[""] } else { &["2027-01-01/orders.sql", "2027-01-09/crm.sql"] };
        let root = |key| Root { series: Series::of(&key, Kind::Stream), ..Root::blank(key) };
        let roots = ends.iter().map(|end| format!("{}{end}", request.prefix).parse().map(root));
        Ok(Listing { roots: roots.collect::<Result<_>>()?, ..Listing::default() })
    }
}
