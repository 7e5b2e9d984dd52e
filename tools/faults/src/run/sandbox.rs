//! Private namespaces for a run, so that its links, firewall rules, mounts and processes touch nothing else, and vanish
//! with it however it ends.

use std::{
    env,
    ffi::OsStr,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};

const INSIDE: &str = "GRIDVAULT_FAULTS_SANDBOX";
const NAMESPACES: [&str; 6] = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"];

/// What this machine lets a run do.
#[derive(Clone, Debug)]
pub struct Abilities {
    pub mounts: bool,
    pub network: bool,
    pub faketime: Option<PathBuf>,
}

/// Starts this program again inside the namespaces, and so returns only in there, or if they are not to be had.
///
/// `paths` are those that the run uses, and that must stay in sight.
pub fn enter(paths: &[&Path]) -> Result<Abilities> {
    if env::var_os(INSIDE).is_none() {
        if command("unshare", NAMESPACES.iter().chain(&["true"])).is_ok() {
            let mut unshare = Command::new("unshare");
            unshare.args(NAMESPACES).arg(env::current_exe()?).args(env::args_os().skip(1)).env(INSIDE, "1");
            return Err(unshare.exec().into());
        }
        return Ok(Abilities { mounts: false, network: false, faketime: None });
    }
    // `ip netns` keeps its names in /run, and libfaketime leaves files in /dev/shm when it is killed.
    shell("mount -t tmpfs none /run")?;
    if !paths.iter().any(|path| path.starts_with("/dev/shm")) {
        shell("mount -t tmpfs none /dev/shm")?;
    }
    shell("ip link set lo up").context("iproute2 is needed")?;
    let network = ["nft add table ip probe", "ip link add probe type veth"].iter().all(|line| shell(line).is_ok());
    let faketime = format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", env::consts::ARCH);
    Ok(Abilities { mounts: true, network, faketime: Some(PathBuf::from(faketime)).filter(|path| path.exists()) })
}

pub fn command(program: &str, args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Result<()> {
    let mut command = Command::new(program);
    let output = command.args(args).stdin(Stdio::null()).output().with_context(|| format!("cannot run {program}"))?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

/// For a command with no spaces within its arguments.
pub fn shell(line: &str) -> Result<()> {
    let mut words = line.split_whitespace();
    command(words.next().unwrap_or_default(), words)
}
