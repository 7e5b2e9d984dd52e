//! `gridvault bench`: the flags and the output of the benchmark workloads. See `docs/benchmarks.md`.

use std::{
    io::{self, Write},
    sync::{Arc, mpsc},
    time::Duration,
};

use anyhow::Result;
use clap::{Args, Subcommand, builder::TypedValueParser, value_parser};
use gridvault_bench::{Connector, Recipe, Run, Settings, Shard, Workload};
use gridvault_client::{Client, Options};
use gridvault_grpc::{ClientConfig, ClientCredentials, Traffic};
use gridvault_os::OsHost;

use crate::{
    block_on,
    commands::console::print,
    connect::{self, GridArgs},
    stdio::stdout,
    units::{parse_duration, parse_size},
};

const GIB: u64 = 1 << 30;

#[derive(Subcommand)]
pub enum BenchCommand {
    /// All-new data [defaults: 64 clients, 4GiB]
    FirstNight(RunArgs),
    /// The main job: 5% new each night, some data shared [defaults: 64 clients, 4GiB, 4 nights, keep 2]
    Night(RunArgs),
    /// One large client, first night and later night [defaults: 4GiB, 2 nights]
    OneStream(RunArgs),
    /// Many small backups, at the top rate and at a fixed one [defaults: 64 clients, 10s each]
    Small(RunArgs),
    /// Restore fresh backups, and the newest after many nights [defaults: 8 clients, 2GiB, 30 nights, keep 7]
    Restore(RunArgs),
    /// Clients that all start at once, with lookups and small backups beside them [defaults: 200 clients, 4GiB]
    Overload(RunArgs),
    /// Restore and compare every backup that is left of an earlier run
    #[command(mut_arg("seed", |seed| seed.required(true)))]
    Check {
        /// Fail unless there are exactly this many backups
        // Off by default, since the number depends on the earlier run. Set it to notice a missing backup. Nothing was
        // measured, and there is no journal entry.
        #[arg(long, value_name = "N")]
        expect: Option<usize>,
        #[command(flatten)]
        run: RunArgs,
    },
    /// Write one client's stream of one night to stdout
    Stream(StreamArgs),
    /// List the backups of a workload: on each line a key, and the flags with which `bench stream` makes its data
    Plan {
        #[arg(value_parser = workload_by_name)]
        workload: Workload,
        #[arg(long)]
        seed: u64,
        /// For `small`, the number of backups
        #[arg(long, value_name = "N")]
        clients: u64,
        #[arg(long, value_parser = parse_size, default_value = "0")]
        size: u64,
    },
}

#[derive(Args)]
pub struct RunArgs {
    /// Concurrent clients, in all shards together
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    clients: Option<u64>,
    /// Total size of one night's streams
    #[arg(long, value_parser = parse_size)]
    size: Option<u64>,
    /// Number of nights, including the first
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    nights: Option<u32>,
    /// Continue an earlier run that had the same seed, clients and size, from this night
    #[arg(long, value_name = "N", default_value_t = 0, requires = "seed")]
    from_night: u32,
    /// Versions of each key to keep
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..).map(|keep| keep as usize))]
    keep: Option<usize>,
    /// Back up to a new key each night, which ends in the date, and delete the old keys
    // Tests finding a base by a key's stems (journal 093 and 122). Off by default, since one key is the simpler case;
    // turn it on to model users who date their keys. It gains nothing: on 240 processes, 335 calls a GB against 322
    // (docs/performance.md).
    #[arg(long)]
    dated_keys: bool,
    /// Write no deltas, as with `put --whole`
    // Off by default, as it is for `put`. Turn it on to compare restores with a release without deltas (journal 1500).
    #[arg(long)]
    whole: bool,
    /// The seed from which all data is generated [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Keep starting new nights for this long, instead of --nights; for `small`, the length of each phase
    #[arg(long, value_parser = parse_duration, conflicts_with = "nights")]
    duration: Option<Duration>,
    /// For `small`: backups a second in the second phase [default: half of the top rate]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    rate: Option<u64>,
    /// For `overload` and later nights: the bytes a second that all clients offer [default: as many as they can]
    // Off by default, to find the top rate. Set it to hold the load at a multiple of that, as in journal 106. It has no
    // gain to measure.
    #[arg(long, value_name = "SIZE", value_parser = parse_rate)]
    offer: Option<u64>,
    /// This machine's part of a run on several, such as 0/4; shard 0 reports for all
    #[arg(long, value_name = "I/N", default_value = "0/1", requires = "seed")]
    shard: Shard,
    /// Backups to restore and compare, in addition to the largest
    #[arg(long, value_name = "N", default_value_t = 8)]
    sample: usize,
    /// Memory for the data that this machine's clients have in flight
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "4GiB")]
    memory: u64,
    /// Do not measure the grid's resource use, which polls every node. For all but one of several concurrent runs
    // Saves asking every node for its counters every 2 s. Off by default, since the report then lacks the grid's costs.
    // Turn it on for all but one of many benches. The gain was not measured apart (journal 053).
    #[arg(long)]
    unmetered: bool,
    /// Collect garbage after the last night
    // Off by default, since it adds rounds to the run. Turn it on to measure a restore after compaction: on throttled
    // disks, 60 MB/s against 28, before there were bundles (docs/performance.md). There is no journal entry.
    #[arg(long)]
    collect: bool,
    /// Run this before each phase that reads, to drop caches for example
    // This and `--degrade` are off by default, since the bench cannot reach into a grid by itself. Set them to measure
    // a restore from cold caches, or with nodes down. They have no gain to measure, and no journal entry.
    #[arg(long, value_name = "COMMAND")]
    before_restore: Option<String>,
    /// Run this after the last restore, to kill nodes for example, and then restore again
    #[arg(long, value_name = "COMMAND")]
    degrade: Option<String>,
    /// Print one JSON object at the end
    // Off by default, since people read the output; turn it on in scripts. Not measured, and no journal entry.
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
pub struct StreamArgs {
    #[arg(long)]
    seed: u64,
    #[arg(long, value_name = "N", default_value_t = 0)]
    client: u64,
    /// Which night; the first is 0
    #[arg(long, value_name = "N", default_value_t = 0)]
    night: u32,
    /// The stream's size on the first night
    #[arg(long, value_parser = parse_size)]
    size: u64,
    /// Begin with the system image that clients share
    // Off by default, since only some clients' streams have it. Turn it on to make one of those, or to show
    // deduplication across clients. It has no gain to measure, and no journal entry.
    #[arg(long)]
    image: bool,
    /// Print only the stream's length
    // Off by default, since it prints no data; turn it on to size a stream without making it. Nothing was measured, and
    // there is no journal entry.
    #[arg(long)]
    length: bool,
}

fn parse_rate(text: &str) -> Result<u64> {
    let bytes = parse_size(text).map_err(anyhow::Error::msg)?;
    anyhow::ensure!(bytes > 0, "the rate must be above zero");
    Ok(bytes)
}

fn workload_by_name(name: &str) -> Result<Workload, &'static str> {
    Workload::ALL.into_iter().find(|workload| workload.name() == name).ok_or("there is no such workload")
}

impl BenchCommand {
    pub fn run(self, grid: &GridArgs) -> Result<()> {
        match self {
            Self::FirstNight(run) => run.perform(grid, Workload::FirstNight),
            Self::Night(run) => run.perform(grid, Workload::Night),
            Self::OneStream(run) => {
                // Tune as `put` does. The other workloads do not, since many clients would contend for its few arenas.
                crate::allocator::tune_for_streaming(true);
                run.perform(grid, Workload::OneStream)
            }
            Self::Small(run) => run.perform(grid, Workload::Small),
            Self::Restore(run) => run.perform(grid, Workload::Restore),
            Self::Overload(run) => run.perform(grid, Workload::Overload),
            Self::Check { expect, run } => {
                run.report(grid, "check", run.settings(Workload::Night), async |run| run.check(expect).await)
            }
            Self::Stream(stream) => unless_the_reader_left(stream.write()),
            Self::Plan { workload, seed, clients, size } => unless_the_reader_left(plan(workload, seed, clients, size)),
        }
    }
}

impl RunArgs {
    fn settings(&self, workload: Workload) -> Settings {
        let (clients, bytes, nights, keep) = match workload {
            Workload::FirstNight => (64, 4 * GIB, 1, 2),
            Workload::Night => (64, 4 * GIB, 4, 2),
            Workload::OneStream => (1, 4 * GIB, 2, 2),
            Workload::Small => (64, 0, 1, 1),
            Workload::Restore => (8, 2 * GIB, 30, 7),
            Workload::Overload => (200, 4 * GIB, 1, 1),
        };
        Settings {
            // 48 bits, so that every JSON parser keeps the seed exactly.
            seed: self.seed.unwrap_or_else(|| rand::random::<u64>() >> 16),
            shard: self.shard,
            clients: self.clients.unwrap_or(clients),
            bytes: self.size.unwrap_or(bytes),
            from_night: self.from_night,
            nights: self.nights.unwrap_or(nights),
            keep: self.keep.unwrap_or(keep),
            dated_keys: self.dated_keys,
            whole: self.whole,
            duration: self.duration,
            rate: self.rate,
            offered_bytes_per_second: self.offer,
            sample: self.sample,
            memory_bytes: self.memory,
            unmetered: self.unmetered,
            collect: self.collect,
            before_restore: self.before_restore.clone(),
            degrade: self.degrade.clone(),
        }
    }

    fn perform(self, grid: &GridArgs, workload: Workload) -> Result<()> {
        self.report(grid, workload.name(), self.settings(workload), async |run| run.perform(workload).await)
    }

    /// Prints each phase as it ends. The JSON is printed even if the run fails.
    fn report(
        &self,
        grid: &GridArgs,
        name: &str,
        settings: Settings,
        work: impl AsyncFnOnce(Run) -> Result<()>,
    ) -> Result<()> {
        let json = self.json;
        let say = move |text: String| match json {
            true => write!(io::stderr(), "{text}").or(Ok(())),
            false => unless_the_reader_left(stdout().and_then(|mut out| out.write_all(text.as_bytes()))),
        };
        say(format!("{name}, with seed {}\n", settings.seed))?;
        let (ended, phases) = mpsc::channel();
        let outcome = block_on(async {
            let config = grid.config()?;
            let connector = Arc::new(Clients {
                host: OsHost::current(),
                pass: config.credentials()?,
                config,
                timeout: grid.timeout(),
                traffic: Arc::default(),
            });
            let on_phase = move |phase| {
                // A closed output is no reason to stop the run.
                drop(say(format!("{phase}")));
                let _ = ended.send(phase);
            };
            work(Run::new(settings.clone(), connector, on_phase)).await
        });
        if json {
            let phases: Vec<_> = phases.try_iter().collect();
            let report = serde_json::json!({ "workload": name, "passed": outcome.is_ok(), "settings": settings, "phases": phases });
            print(report)?;
        }
        outcome
    }
}

struct Clients {
    host: Arc<OsHost>,
    config: ClientConfig,
    pass: ClientCredentials,
    timeout: Duration,
    traffic: Arc<Traffic>,
}

impl Clients {
    fn connect(&self, options: Options, traffic: Arc<Traffic>) -> Client {
        let ClientConfig { gateways, discover, .. } = self.config.clone();
        connect::client(
            self.host.clone(),
            gateways,
            self.pass.clone(),
            Options { timeout: self.timeout, discover, ..options },
            traffic,
        )
    }
}

impl Connector for Clients {
    fn client(&self, window_bytes: usize) -> Client {
        self.connect(Options { window_bytes, ..Options::default() }, self.traffic.clone())
    }

    fn traffic(&self) -> (u64, u64) {
        (self.traffic.sent_bytes(), self.traffic.received_bytes())
    }

    fn leader_calls(&self) -> u64 {
        self.traffic.leader_calls()
    }

    fn observer(&self) -> Client {
        self.connect(Options::default(), Arc::default())
    }
}

impl StreamArgs {
    fn write(self) -> io::Result<()> {
        let Self { seed, client, night, size: bytes, image, length } = self;
        let recipe = Recipe { seed, client, night, bytes, image };
        if length {
            return writeln!(stdout()?, "{}", recipe.length());
        }
        let (mut stream, mut piece, mut out) = (recipe.stream(), vec![0; 256 << 10], stdout()?);
        loop {
            match stream.fill(&mut piece) {
                0 => return Ok(()),
                filled => out.write_all(&piece[..filled])?,
            }
        }
    }
}

fn plan(workload: Workload, seed: u64, count: u64, bytes: u64) -> io::Result<()> {
    let mut out = io::BufWriter::new(stdout()?);
    for (key, Recipe { client, bytes, image, .. }) in workload.backups(seed, count, bytes) {
        writeln!(out, "{key} --seed {seed} --client {client} --size {bytes}{}", if image { " --image" } else { "" })?;
    }
    out.flush()
}

fn unless_the_reader_left(outcome: io::Result<()>) -> Result<()> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        outcome => Ok(outcome?),
    }
}
