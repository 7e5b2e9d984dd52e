//! A real grid on this machine, started as an operator would: etcd, coordinators, nodes and S3 endpoints.

use std::{
    ffi::OsString,
    fs::{self, File},
    net::Ipv4Addr,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result};
use gridvault_api::Token;
use gridvault_grpc::ClientConfig;
use gridvault_tls::{Authority, Subject};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};

use super::{
    disks, network,
    sandbox::{self, Abilities},
};

/// Where coordinators and nodes listen for one another.
pub const INNER_PORTS: &str = "{ 7410, 7411 }";

/// Everything that takes hours in service takes seconds here.
const SETTINGS: &str = "--epoch-every 3s --postpone-at-most 3s --rebuild-after 8s --split-at 2MiB --slots-per-node 4 \
                        --container-size 256KiB --checkpoint-after 32KiB";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Etcd,
    Coordinator,
    Node,
    Endpoint,
}

pub struct Process {
    pub name: String,
    pub role: Role,
    pub address: Ipv4Addr,
    pub folder: PathBuf,
    /// Its folder is a file system of its own. The others are on a real disk, where a sync takes time.
    pub can_fill: bool,
    /// It has been told to drain, and takes no further part in faults.
    pub is_leaving: bool,
    child: Option<Child>,
}

impl Process {
    pub fn disk(&self) -> PathBuf {
        self.folder.join("disk")
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        self.child.as_ref().map_or(Ok(()), |child| Ok(kill(Pid::from_raw(child.id() as i32), signal)?))
    }

    /// How it ended, if it has done so by itself.
    pub fn crash(&mut self) -> Option<String> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        self.child = None;
        Some(format!("{} ended by itself ({status})", self.name))
    }

    pub fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            // These fail only if it has already gone.
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

pub struct Grid {
    pub processes: Vec<Process>,
    pub abilities: Abilities,
    pub folder: PathBuf,
    /// How many nodes it was formed with.
    pub first_nodes: usize,
    /// For the coordinators that are started from now on.
    pub further_settings: &'static str,
    program: PathBuf,
    authority: Authority,
    /// The first administrator's, once the grid has been formed.
    token: Option<Token>,
}

impl Grid {
    pub fn start(program: &Path, folder: &Path, abilities: Abilities, first_nodes: usize) -> Result<Self> {
        fs::create_dir_all(folder.join("logs"))?;
        let home = folder.join("authority");
        let authority = if Authority::exists(&home) { Authority::open(&home) } else { Authority::create(&home) }?;
        let (folder, program) = (folder.into(), program.into());
        let mut grid = Self {
            processes: Vec::new(),
            abilities,
            folder,
            first_nodes,
            further_settings: "",
            program,
            authority,
            token: None,
        };
        for (role, count) in [(Role::Etcd, 3), (Role::Coordinator, 3), (Role::Node, first_nodes), (Role::Endpoint, 2)] {
            for _ in 0..count {
                grid.add(role)?;
            }
        }
        (0..grid.processes.len()).try_for_each(|index| grid.launch(index))?;
        grid.token = grid.form()?.token;
        Ok(grid)
    }

    /// Those that have this role and are not leaving.
    pub fn all(&self, role: Role) -> Vec<usize> {
        let is_wanted = |&index: &usize| self.processes[index].role == role && !self.processes[index].is_leaving;
        (0..self.processes.len()).filter(is_wanted).collect()
    }

    pub fn gateways(&self) -> Vec<String> {
        self.all(Role::Node).into_iter().map(|index| format!("{}:7412", self.processes[index].address)).collect()
    }

    pub fn endpoints(&self) -> Vec<String> {
        self.all(Role::Endpoint).into_iter().map(|index| format!("{}:7413", self.processes[index].address)).collect()
    }

    pub fn client_config(&self) -> ClientConfig {
        let (token, authority) = (self.token.clone(), Some(self.authority.certificate().into()));
        ClientConfig {
            gateways: self.gateways(),
            discover: true,
            token,
            authority,
            limit: None,
            threads: None,
            secret: None,
            standby: None,
            is_at_standby: false,
        }
    }

    /// Runs `gridvault coordinator form`, and returns the configuration that it has written.
    fn form(&self) -> Result<ClientConfig> {
        let Process { name, address, .. } = &self.processes[self.all(Role::Coordinator)[0]];
        let (credentials, out) = (self.folder.join("credentials").join(name), self.folder.join("client.toml"));
        let mut arguments = ["coordinator", "form", &format!("--listen={address}:7410")].map(OsString::from).to_vec();
        arguments.extend(["--credentials".into(), credentials.into(), "--out".into(), out.clone().into()]);
        sandbox::command(&self.program.to_string_lossy(), arguments)?;
        Ok(ClientConfig::read(&out)?)
    }

    pub fn add(&mut self, role: Role) -> Result<usize> {
        let index = self.processes.len();
        let number = self.processes.iter().filter(|process| process.role == role).count() + 1;
        let name = format!("{role:?}-{number:02}").to_lowercase();
        let last_byte = u8::try_from(index + 1)?;
        // Without namespaces, our process id keeps this run's loopback addresses apart from another's.
        let [.., high, low] = std::process::id().to_be_bytes();
        let address = match self.abilities.network {
            true => network::connect(&name, last_byte)?,
            false => Ipv4Addr::new(127, high | 0x80, low, last_byte),
        };
        let folder = self.folder.join("data").join(&name);
        fs::create_dir_all(&folder)?;
        let subject = if role == Role::Etcd { Subject::Etcd } else { Subject::Member };
        self.authority.issue(&name, &[address.to_string()], subject, &self.folder.join("credentials").join(&name))?;
        let can_fill = self.abilities.mounts && role == Role::Node && number.is_multiple_of(2);
        if can_fill {
            disks::mount(&folder)?;
        }
        self.processes.push(Process { name, role, address, folder, can_fill, is_leaving: false, child: None });
        disks::wipe(&self.processes[index].disk())?;
        self.set_clock(index, 0)?;
        Ok(index)
    }

    fn clock_file(&self, index: usize) -> PathBuf {
        self.folder.join("data").join(format!("{}.clock", self.processes[index].name))
    }

    /// Sets how far a process's wall clock is from the truth.
    pub fn set_clock(&self, index: usize, seconds: i64) -> Result<()> {
        let draft = self.folder.join("data/clock");
        fs::write(&draft, format!("{seconds:+}\n"))?;
        Ok(fs::rename(draft, self.clock_file(index))?)
    }

    /// Does nothing if it is running.
    pub fn launch(&mut self, index: usize) -> Result<()> {
        let process = &self.processes[index];
        if process.child.is_some() {
            return Ok(());
        }
        if process.role == Role::Node && !process.disk().join("identity").exists() {
            let init = [Path::new("disk"), Path::new("init"), Path::new("--force"), &process.disk()];
            sandbox::command(&self.program.to_string_lossy(), init)?;
        }
        let mut command = Command::new(if self.abilities.network { "nsenter" } else { "env" });
        if self.abilities.network {
            command.arg(format!("--net=/run/netns/{}", process.name)).arg("env");
        }
        if let Some(library) = self.abilities.faketime.as_ref().filter(|_| process.role != Role::Etcd) {
            command.arg(format!("LD_PRELOAD={}", library.display()));
            command.env("FAKETIME_TIMESTAMP_FILE", self.clock_file(index)).env("FAKETIME_CACHE_DURATION", "1");
            command.env("FAKETIME_DONT_FAKE_MONOTONIC", "1").env("NO_FAKE_STAT", "1");
        }
        command.arg(if process.role == Role::Etcd { Path::new("etcd") } else { &self.program });
        command.args(self.arguments(process).split_whitespace()).current_dir(&process.folder);
        let log = self.folder.join("logs").join(format!("{}.log", process.name));
        let log = File::options().create(true).append(true).open(log)?;
        command.env("RUST_BACKTRACE", "1").stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        self.processes[index].child = Some(command.spawn().with_context(|| format!("cannot run {command:?}"))?);
        Ok(())
    }

    /// Runs `gridvault coordinator rebuild`, with a coordinator's credentials.
    pub fn rebuild_registry(&self, node: usize) -> Result<()> {
        let coordinator = &self.processes[self.all(Role::Coordinator)[0]].name;
        let credentials = self.folder.join("credentials").join(coordinator);
        let mut arguments = ["coordinator", "rebuild", "--credentials"].map(OsString::from).to_vec();
        arguments.extend([credentials.into(), format!("--node={}:7411", self.processes[node].address).into()]);
        for etcd in self.all(Role::Etcd) {
            arguments.push(format!("--etcd={}:2379", self.processes[etcd].address).into());
        }
        sandbox::command(&self.program.to_string_lossy(), arguments)
    }

    fn arguments(&self, Process { name, role, address, .. }: &Process) -> String {
        let each = |role, show: fn(&Process) -> String| -> Vec<_> {
            self.all(role).into_iter().map(|index| show(&self.processes[index])).collect()
        };
        let own = format!("../../credentials/{name}");
        let tls = |port: &str| {
            format!(
                "--{port}client-cert-auth --{port}trusted-ca-file {own}/authority.pem \
                 --{port}cert-file {own}/certificate.pem --{port}key-file {own}/key.pem"
            )
        };
        match role {
            Role::Etcd => format!(
                "--name {name} --data-dir disk --listen-client-urls https://{address}:2379 \
                 --advertise-client-urls https://{address}:2379 --listen-peer-urls https://{address}:2380 \
                 --initial-advertise-peer-urls https://{address}:2380 --initial-cluster {} \
                 --auto-compaction-retention 1m --max-request-bytes 10485760 --logger zap {} {}",
                each(Role::Etcd, |etcd| format!("{}=https://{}:2380", etcd.name, etcd.address)).join(","),
                tls(""),
                tls("peer-")
            ),
            Role::Coordinator => format!(
                "coordinator run --credentials {own} \
                 --name {name} --listen {address}:7410 --form-at {} {SETTINGS} {} {}",
                self.first_nodes,
                self.further_settings,
                each(Role::Etcd, |etcd| format!("--etcd {}:2379", etcd.address)).join(" ")
            ),
            Role::Endpoint => {
                format!(
                    "s3 run --credentials {own} --plain --listen {address}:7413 --gateway {}",
                    self.gateways().join(",")
                )
            }
            Role::Node => format!(
                "node run --credentials {own} --name {name} --host {name} --disk disk --capacity 2GiB --threads 2 \
                 --peer-listen {address}:7411 --gateway-listen {address}:7412 {}",
                each(Role::Coordinator, |coordinator| format!("--coordinator {}:7410", coordinator.address)).join(" ")
            ),
        }
    }
}
