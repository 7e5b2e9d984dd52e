//! The saved state of a local grid (`grid.json`), and the layout of its folder.

use std::{
    fs::{self, DirBuilder, File},
    num::NonZero,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use clap::Args;
use gridvault_api::Grant;
use gridvault_grpc::ClientConfig;
use gridvault_protocol::map::GridId;
use gridvault_tls::{AUTHORITY_FILE, Authority, KEY_FILE, Subject, write_secret};
use serde::{Deserialize, Serialize};

use super::{ports, process::Process};
pub use crate::own_folder::{CLIENT_CONFIG, RECORD};
use crate::{
    authority,
    daemon::{
        options::{SettingsOptions, overlay},
        s3,
    },
    units::Size,
};

/// The index, among a member's ports, of the port on which the rest of the grid calls it.
pub const PEER_PORT: usize = 0;
/// The index, among a node's ports, of the port for clients.
pub const GATEWAY_PORT: usize = 1;
/// The index of the S3 endpoint's only port.
pub const S3_PORT: usize = 0;

#[derive(Args, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct GridOptions {
    /// The most that each node stores [default: what the file system holds]
    // Off by default, so that the grid holds all that fits. Set it to try a full grid. Nothing was measured, and there
    // is no journal entry.
    #[arg(long, value_name = "SIZE")]
    pub node_capacity: Option<Size>,
    /// How many folders each node treats as disks [default: 1]
    #[arg(long, value_name = "N")]
    pub disks_per_node: Option<NonZero<u8>>,
    /// Spread the nodes over this many simulated hosts, to see how placement treats them
    // This and `--racks` are off by default, since one machine has no such failure domains. Set them to try placement
    // (journal 007). The gain was not measured.
    #[arg(long, value_name = "N")]
    pub hosts: Option<NonZero<usize>>,
    /// Spread the hosts over this many simulated racks
    #[arg(long, value_name = "N")]
    pub racks: Option<NonZero<usize>>,
    /// Use no TLS and no tokens, to measure what they cost
    // Off by default. See `SecurityOptions::insecure` for its gain and when to turn it on (journal 037).
    #[arg(long, num_args = 0, default_missing_value = "true")]
    pub insecure: Option<bool>,
    #[command(flatten)]
    pub settings: SettingsOptions,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Etcd,
    Coordinator,
    Node,
    S3,
}

impl Role {
    pub fn name(self) -> &'static str {
        match self {
            Self::Etcd => "etcd",
            Self::Coordinator => "coordinator",
            Self::Node => "node",
            Self::S3 => "s3",
        }
    }

    pub fn ports(self) -> usize {
        match self {
            Self::Node => 3,
            Self::Coordinator => 2,
            Self::Etcd | Self::S3 => 1,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub role: Role,
    /// The member's position among the members of its role, from 0.
    pub index: usize,
    /// Empty until the member is first started.
    pub ports: Vec<u16>,
    /// The last process that was started for this member. It may have ended long ago.
    pub process: Option<Process>,
}

impl Member {
    pub fn pid(&self) -> Option<i32> {
        self.process.as_ref().filter(|process| process.is_running()).map(Process::pid)
    }

    /// Where a node or a coordinator serves its metrics and the web page: the last of its ports.
    pub fn monitor(&self) -> String {
        self.endpoint(self.role.ports() - 1)
    }

    pub fn endpoint(&self, port: usize) -> String {
        ports::endpoint(self.ports.get(port).copied().unwrap_or_default())
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Record {
    options: GridOptions,
    members: Vec<Member>,
    /// Set from the first `local up` until it has formed the grid. A registry that is empty later has been lost.
    #[serde(default)]
    awaits_forming: bool,
    /// The number that the grid's tokens name. `None` for one that formed without `gridvault coordinator form`.
    #[serde(default)]
    id: Option<u64>,
}

pub struct Grid {
    dir: PathBuf,
    record: Record,
    /// Held by a command for as long as it starts or stops processes.
    lock: Option<File>,
}

impl Grid {
    pub fn exists(dir: &Path) -> bool {
        dir.join(RECORD).exists()
    }

    pub fn read(dir: PathBuf) -> anyhow::Result<Self> {
        ensure!(Self::exists(&dir), "there is no grid in {}; make one with `gridvault local up`", dir.display());
        let path = dir.join(RECORD);
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        Ok(Self { record: read().with_context(|| format!("cannot read {}", path.display()))?, dir, lock: None })
    }

    pub fn lock(dir: PathBuf) -> anyhow::Result<Self> {
        let lock = Self::exists(&dir).then(|| lock(&dir)).transpose()?;
        Ok(Self { lock, ..Self::read(dir)? })
    }

    pub fn lock_or_create(dir: PathBuf, etcd: bool) -> anyhow::Result<Self> {
        fs::create_dir_all(&dir).with_context(|| format!("cannot make {}", dir.display()))?;
        let lock = Some(lock(&dir)?);
        if Self::exists(&dir) {
            let grid = Self { lock, ..Self::read(dir)? };
            ensure!(!etcd || grid.has_etcd(), "this grid was made without --etcd; pass another --dir for a new one");
            return Ok(grid);
        }
        let mut grid = Self { dir, record: Record { awaits_forming: true, ..Record::default() }, lock };
        grid.add(Role::Etcd, if etcd { 3 } else { 0 });
        grid.add(Role::Coordinator, if etcd { 3 } else { 1 });
        Ok(grid)
    }

    pub fn unlock(&mut self) {
        self.lock = None;
    }

    pub fn awaits_forming(&self) -> bool {
        self.record.awaits_forming
    }

    /// Also gives the clients' configuration its token.
    pub fn note_formed(&mut self, id: GridId) -> anyhow::Result<()> {
        (self.record.awaits_forming, self.record.id) = (false, Some(id.0));
        self.save()
    }

    /// Writes the record and the clients' configuration.
    pub fn save(&self) -> anyhow::Result<()> {
        for folder in ["config", "data", "logs", "run"] {
            DirBuilder::new().recursive(true).mode(0o700).create(self.dir.join(folder))?;
        }
        write_secret(&self.dir.join(RECORD), serde_json::to_string_pretty(&self.record)?)?;
        let gateways: Vec<_> = self.with_role(Role::Node).map(|node| node.endpoint(GATEWAY_PORT)).collect();
        let key = self.authority()?.filter(|_| !self.awaits_forming()).map(|authority| authority.token_key().clone());
        let token = key.map(|key| match self.record.id {
            Some(id) => key.sign_for(id, &Grant::founder()),
            None => key.sign(&Grant::founder()),
        });
        let mut config = ClientConfig { token, ..self.own_config(gateways)? };
        // The operator may have revoked the first token, and put another in its place.
        if let Some(before) =
            ClientConfig::read(&self.client_config()).ok().filter(|before| before.authority == config.authority)
        {
            config.token = before.token.or(config.token);
            config.secret = before.secret;
        }
        if let Some(endpoint) = self.with_role(Role::S3).next().map(|member| member.endpoint(S3_PORT)) {
            let credentials = s3::environment(config.token.clone());
            write_secret(&self.dir.join("s3.env"), format!("AWS_ENDPOINT_URL=http://{endpoint}\n{credentials}"))?;
        }
        Ok(write_secret(&self.client_config(), config.text()?)?)
    }

    /// With the authority's token.
    pub fn own_config(&self, gateways: Vec<String>) -> anyhow::Result<ClientConfig> {
        Ok(match self.authority()? {
            Some(authority) => authority::own_config(&authority, gateways),
            None => ClientConfig {
                gateways,
                discover: true,
                token: None,
                authority: None,
                limit: None,
                threads: None,
                secret: None,
                standby: None,
                is_at_standby: false,
            },
        })
    }

    /// The grid's certificate authority, which is created on first use. `None` with `--insecure`.
    pub fn authority(&self) -> anyhow::Result<Option<Authority>> {
        let folder = self.dir.join("authority");
        let open = || if Authority::exists(&folder) { Authority::open(&folder) } else { Authority::create(&folder) };
        Ok(self.is_secure().then(open).transpose()?)
    }

    pub fn is_secure(&self) -> bool {
        self.options().insecure != Some(true)
    }

    /// The folder of a member's credentials. `None` with `--insecure`.
    pub fn credentials(&self, member: &Member) -> Option<PathBuf> {
        self.is_secure().then(|| self.dir.join("config").join(&member.name))
    }

    /// Issues credentials to the member, unless it already has them from this authority.
    pub fn certify(&self, member: &Member) -> anyhow::Result<()> {
        let Some((authority, folder)) = self.authority()?.zip(self.credentials(member)) else { return Ok(()) };
        let known = fs::read_to_string(folder.join(AUTHORITY_FILE)).is_ok_and(|pem| pem == authority.certificate());
        if !known || !folder.join(KEY_FILE).exists() {
            let subject = if member.role == Role::Etcd { Subject::Etcd } else { Subject::Member };
            authority.issue(&member.name, &["127.0.0.1".into(), "localhost".into()], subject, &folder)?;
        }
        Ok(())
    }

    pub fn options(&self) -> &GridOptions {
        &self.record.options
    }

    /// Updates the options that are set in `given`, and keeps the others.
    pub fn set_options(&mut self, given: &GridOptions) -> anyhow::Result<()> {
        let running = self.is_running();
        ensure!(given.insecure.is_none() || !self.is_secure() || !running, "stop the grid before making it --insecure");
        self.record.options = overlay(&self.record.options, given)?;
        Ok(())
    }

    /// Adds `count` members, without starting them, and returns their names.
    pub fn add(&mut self, role: Role, count: usize) -> Vec<String> {
        let first = self.with_role(role).count();
        let digits = if role == Role::Node { 2 } else { 1 };
        self.record.members.extend((first..first + count).map(|index| {
            let name = format!("{}-{:0digits$}", role.name(), index + 1);
            Member { name, role, index, ports: Vec::new(), process: None }
        }));
        self.names(|member| member.role == role && member.index >= first)
    }

    pub fn members(&self) -> &[Member] {
        &self.record.members
    }

    pub fn members_mut(&mut self) -> &mut [Member] {
        &mut self.record.members
    }

    fn member(&self, name: &str) -> anyhow::Result<&Member> {
        let member = self.members().iter().find(|member| member.name == name);
        member.with_context(|| format!("there is no process named {name}; `gridvault local ls` lists them"))
    }

    pub fn named(&self, names: &[String]) -> anyhow::Result<Vec<&Member>> {
        names.iter().map(|name| self.member(name)).collect()
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Member> {
        self.members().iter().filter(move |member| member.role == role)
    }

    pub fn names(&self, wanted: impl Fn(&Member) -> bool) -> Vec<String> {
        self.members().iter().filter(|member| wanted(member)).map(|member| member.name.clone()).collect()
    }

    /// Whether any member is running. The S3 endpoint is only a client, and does not count.
    pub fn is_running(&self) -> bool {
        self.members().iter().any(|member| member.role != Role::S3 && member.pid().is_some())
    }

    pub fn has_etcd(&self) -> bool {
        self.with_role(Role::Etcd).next().is_some()
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn client_config(&self) -> PathBuf {
        self.dir.join(CLIENT_CONFIG)
    }

    pub fn config(&self, member: &Member) -> PathBuf {
        self.dir.join(format!("config/{}.toml", member.name))
    }

    pub fn data(&self, member: &Member) -> PathBuf {
        self.dir.join("data").join(&member.name)
    }

    pub fn log(&self, member: &Member) -> PathBuf {
        self.dir.join(format!("logs/{}.log", member.name))
    }

    pub fn working_folder(&self) -> PathBuf {
        self.dir.join("run")
    }
}

fn lock(dir: &Path) -> anyhow::Result<File> {
    let locked = File::open(dir).and_then(|folder| folder.lock().map(|()| folder));
    locked.with_context(|| format!("cannot lock {}", dir.display()))
}
