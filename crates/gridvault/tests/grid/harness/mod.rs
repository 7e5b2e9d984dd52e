//! A grid of real processes for one test.

mod command;
mod folder;
mod load;
mod retrying;
mod slow_link;

use std::{
    cell::RefCell,
    collections::BTreeSet,
    fs::{self, File},
    net::TcpListener,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{self, Child, Stdio},
    sync::{Arc, Weak},
    thread,
    time::{Duration, Instant},
};

pub use command::{Command, Outcome};
pub use folder::{copy_folder, rot, wipe};
use gridvault_api::{Status, SupernodeStatus};
use gridvault_bench::Recipe;
use gridvault_grpc::Remote;
pub use nix::sys::signal::Signal;
pub use retrying::Retrying;
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;

pub const MIB: u64 = 1 << 20;
const BINARY: &str = env!("CARGO_BIN_EXE_gridvault");
/// Only there to turn a hang into a failure. No test is about speed.
pub const TIMEOUT: Duration = Duration::from_secs(300);

/// Streams with different numbers have nothing in common.
pub fn recipe(client: u64, bytes: u64) -> Recipe {
    Recipe { seed: 1, client, night: 0, bytes, image: false }
}

pub fn data(recipe: Recipe) -> Vec<u8> {
    let mut bytes = vec![0; recipe.length() as usize];
    recipe.stream().fill(&mut bytes);
    bytes
}

#[track_caller]
pub fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    let started = Instant::now();
    while !condition() {
        assert!(started.elapsed() < TIMEOUT, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// Waits until a process that was given port 0 says where it listens. A port that the test had picked could still be held
/// by any child that another test has forked meanwhile.
pub fn logged_address(log: &Path, message: &str) -> String {
    let mut address = None;
    wait_until(message, || {
        let text = fs::read_to_string(log).unwrap();
        let line = text.split_inclusive('\n').find(|line| line.contains(message) && line.ends_with('\n'));
        address = line.and_then(|line| Some(line.split_once("address=")?.1.trim().to_owned()));
        address.is_some()
    });
    address.unwrap()
}

fn has_ended(pid: u32) -> bool {
    let Ok(status) = fs::read_to_string(format!("/proc/{pid}/status")) else { return true };
    status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n")
}

pub fn send(pid: u32, signal: Signal) {
    nix::sys::signal::kill(nix::unistd::Pid::from_raw(pid as i32), signal).unwrap();
}

/// A line of `local ls`.
#[derive(Debug, Deserialize)]
pub struct Process {
    pub name: String,
    pub role: String,
    pub pid: Option<u32>,
    pub dir: PathBuf,
    pub endpoints: Vec<String>,
}

/// A backup that the grid has acknowledged.
#[derive(Clone, Debug)]
pub struct Backup {
    pub key: String,
    pub version: u64,
    pub recipe: Recipe,
    pub summary: Value,
}

pub struct Grid {
    folder: TempDir,
    flags: String,
    /// Stops the grid once its stdin is closed, which happens even if the test's process is killed.
    janitor: Child,
    _turn: Arc<File>,
    _ports: Vec<TcpListener>,
}

impl Grid {
    /// `flags` are for `local up`.
    pub fn up(flags: &str) -> Self {
        let turn = this_tests_turn();
        let folder = TempDir::with_prefix_in("grid-", env!("CARGO_TARGET_TMPDIR")).unwrap();
        let mut janitor = process::Command::new("sh");
        janitor.args(["-c", r#"read _; "$0" local down --dir "$1/grid"; rm -rf "$1""#, BINARY]).arg(folder.path());
        janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0);
        let janitor = janitor.spawn().unwrap();
        let mut grid = Self { janitor, folder, flags: flags.into(), _turn: turn, _ports: Vec::new() };
        grid.up_again();
        grid._ports = grid.hold_its_ports();
        grid
    }

    /// A local grid takes runs of 64 ports, and only those of which none is in use. This holds the last of each. Else
    /// another test's grid could take them while this one is down, and its clients' configurations would lead nowhere.
    fn hold_its_ports(&self) -> Vec<TcpListener> {
        let endpoints = self.processes().into_iter().flat_map(|process| process.endpoints);
        let ports = endpoints.filter_map(|endpoint| endpoint.rsplit(':').next()?.parse::<u16>().ok());
        let last_ports = BTreeSet::from_iter(ports.map(|port| port | 63));
        last_ports.into_iter().filter_map(|port| TcpListener::bind(("127.0.0.1", port)).ok()).collect()
    }

    pub fn up_again(&self) {
        self.local(&format!("up {}", self.flags)).succeeds();
    }

    /// A place for the test's own files.
    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// The words of `line` are the arguments.
    pub fn command(&self, line: &str) -> Command {
        Command::new(line, &self.path("grid/client.toml"), self.folder.path())
    }

    pub fn run(&self, line: &str) -> Outcome {
        self.command(line).run()
    }

    /// For what needs quotes or redirections.
    pub fn shell(&self, line: &str) -> Outcome {
        Command::shell(line, &self.path("grid/client.toml"), self.folder.path()).run()
    }

    /// Runs a script that stops at the first failure, and whose mounts end with it. `None` if it may not mount.
    pub fn shell_with_mounts(&self, script: &str) -> Option<Outcome> {
        if self.shell("unshare --mount test -w /dev/loop-control").code != Some(0) {
            eprintln!("skipped: this needs root and loop devices");
            return None;
        }
        fs::write(self.path("script"), script).unwrap();
        Some(self.shell("PATH=$PATH:/usr/sbin:/sbin unshare --mount bash -e script"))
    }

    /// The key's live versions.
    pub fn versions(&self, key: &str) -> Vec<u64> {
        let roots = self.run(&format!("ls {key} --versions --json")).json_lines();
        roots.iter().filter(|root| root["key"] == key).map(|root| root["version"].as_u64().unwrap()).collect()
    }

    pub fn local(&self, line: &str) -> Outcome {
        self.run(&format!("local {line} --dir grid"))
    }

    /// Without `--timeout`, it would give up if the machine were so busy that no gateway answered for some seconds.
    pub fn status(&self) -> Status {
        serde_json::from_value(self.run("status --json --timeout 5m").json()).unwrap()
    }

    #[track_caller]
    pub fn settle(&self) {
        self.run("status --wait 4m").succeeds();
    }

    pub fn processes(&self) -> Vec<Process> {
        serde_json::from_value(self.local("ls --json").json()).unwrap()
    }

    pub fn names(&self, role: &str) -> Vec<String> {
        self.processes().into_iter().filter(|process| process.role == role).map(|process| process.name).collect()
    }

    pub fn folder_of(&self, name: &str) -> PathBuf {
        self.folder.path().join(self.processes().into_iter().find(|process| process.name == name).unwrap().dir)
    }

    /// The peers of one supernode, its leader first. To lose several of these is the worst case.
    pub fn peers(&self, supernode: usize) -> Vec<String> {
        let supernodes = self.status().supernodes;
        leader_first(&supernodes[supernode % supernodes.len()])
    }

    /// Like [`Self::peers`], for a loss that must strike data. A small backup lies in a few supernodes, chosen by chance.
    pub fn peers_of_the_fullest_supernode(&self) -> Vec<String> {
        self.settle();
        leader_first(self.status().supernodes.iter().max_by_key(|supernode| supernode.compressed_bytes).unwrap())
    }

    pub fn signal(&self, names: &[String], signal: Signal) {
        let processes = self.processes();
        for name in names {
            let pid = processes.iter().find(|process| process.name == *name).and_then(|process| process.pid);
            let pid = pid.unwrap_or_else(|| panic!("{name} is not running"));
            send(pid, signal);
        }
    }

    /// Returns once their ports and their disks' locks are free, which is when their last threads have ended.
    pub fn kill(&self, names: &[String]) {
        let pids = Vec::from_iter(self.processes().iter().filter(|it| names.contains(&it.name)).flat_map(|it| it.pid));
        self.signal(names, Signal::SIGKILL);
        wait_until("they are dead", || pids.iter().all(|pid| has_ended(*pid)));
    }

    pub fn kill_all(&self) {
        let running = self.processes().into_iter().filter(|process| process.pid.is_some());
        self.kill(&running.map(|process| process.name).collect::<Vec<_>>());
    }

    /// Gives a stopped node a new, empty disk in the place of its only one.
    pub fn replace_disk(&self, node: &str) {
        let disk = self.folder_of(node).join("disk-1");
        wipe(&disk);
        self.run(&format!("disk init --force {}", disk.display())).succeeds();
    }

    pub fn start(&self, names: &[String]) {
        self.local(&format!("start {}", names.join(" "))).succeeds();
    }

    #[track_caller]
    pub fn back_up(&self, key: &str, recipe: Recipe) -> Backup {
        let summary = self.command(&format!("put {key} --trust-pipe --json")).feed(recipe.stream()).json();
        assert_eq!(summary["bytes"], recipe.length());
        Backup { key: key.into(), version: summary["version"].as_u64().unwrap(), recipe, summary }
    }

    /// Enough to touch every supernode, with a root and with blocks.
    pub fn back_up_several(&self, name: &str, first_client: u64) -> Vec<Backup> {
        (0..8).map(|n| self.back_up(&format!("{name}/{n}"), recipe(first_client + n, 4 * MIB))).collect()
    }

    #[track_caller]
    pub fn assert_restores(&self, backups: &[Backup]) {
        for Backup { key, version, recipe, .. } in backups {
            let restored = self.run(&format!("get {key} --version {version}")).succeeds().stdout;
            assert!(restored == data(*recipe), "version {version} of {key} came back wrong");
        }
    }

    /// An administrator's token, as a second grid of the same authority would issue it.
    pub fn token_of_another_grid(&self) -> gridvault_api::Token {
        let key = gridvault_tls::Authority::open(&self.path("grid/authority")).unwrap().token_key();
        key.sign_for(7, &gridvault_api::Grant::founder())
    }

    /// Where the first gateway listens.
    pub fn endpoint(&self) -> String {
        let config: toml::Table = fs::read_to_string(self.path("grid/client.toml")).unwrap().parse().unwrap();
        config["gateways"][0].as_str().unwrap().into()
    }

    /// The block API itself, with none of the client's checks.
    pub fn gateway(&self) -> Retrying {
        self.gateway_as("grid/client.toml")
    }

    /// The salt of the default domain.
    pub async fn salt(&self) -> gridvault_block::Salt {
        gridvault_api::BlockApi::hello(&self.gateway()).await.unwrap().salt
    }

    /// Like [`Self::gateway`], with the token in the configuration of this name.
    pub fn gateway_as(&self, config: &str) -> Retrying {
        let pass = gridvault_grpc::ClientConfig::read(&self.path(config)).unwrap().credentials().unwrap();
        Retrying(Remote::new(&self.endpoint(), &pass, Arc::default()).unwrap(), |_| false)
    }
}

impl Drop for Grid {
    fn drop(&mut self) {
        if thread::panicking() {
            print_ends_of_logs(self.folder.path());
        }
        let _ = self.janitor.wait();
    }
}

fn leader_first(supernode: &SupernodeStatus) -> Vec<String> {
    let mut peers = supernode.peers.clone();
    peers.sort_by_key(|peer| *peer != supernode.leader);
    peers
}

fn print_ends_of_logs(folder: &Path) {
    for log in folder::files(folder).iter().filter(|path| path.extension().is_some_and(|it| it == "log")) {
        let text = fs::read_to_string(log).unwrap_or_default();
        let lines: Vec<_> = text.lines().collect();
        eprintln!("--- {}\n{}", log.display(), lines[lines.len().saturating_sub(8)..].join("\n"));
    }
}

/// A test's grids share a turn. If each needed its own, a test with two could wait for itself.
fn this_tests_turn() -> Arc<File> {
    thread_local!(static HELD: RefCell<Weak<File>> = RefCell::default());
    let turn = HELD.with_borrow(Weak::upgrade).unwrap_or_else(|| Arc::new(wait_for_a_turn()));
    HELD.set(Arc::downgrade(&turn));
    turn
}

/// The turns are locks on files, so they hold whether tests are threads or processes. A test keeps one core busy on
/// average, so there are three turns for four cores, as in `scripts/test`.
fn wait_for_a_turn() -> File {
    let turns = thread::available_parallelism().map_or(1, |cores| (3 * cores.get()).div_ceil(4));
    let lock = |turn| {
        let file = File::create(Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("turn-{turn}"))).unwrap();
        file.try_lock().is_ok().then_some(file)
    };
    loop {
        match (0..turns).find_map(lock) {
            Some(file) => return file,
            None => thread::sleep(Duration::from_millis(100)),
        }
    }
}
