//! The daemons (node, coordinator and S3 endpoint), and the startup code that they share.

pub mod coordinator;
pub mod form;
pub mod node;
pub mod options;
pub mod s3;
pub mod security;
mod watched;

use std::{net::SocketAddr, sync::Arc};

use anyhow::Context;
use gridvault_api::Program;
use gridvault_monitor::Subject;
use gridvault_os::{OsHost, TcpNetwork};
use gridvault_platform::{Endpoint, Platform};
use tokio::{
    net::{TcpListener, TcpSocket},
    signal::unix::{SignalKind, signal},
};

use crate::allocator;

/// Runs `daemon` until it fails or a signal ends it.
///
/// The design is crash-only: there is no orderly shutdown. Nothing is acknowledged before it is durable, so every start
/// is a recovery, and the recovery code is exercised every day.
fn run(threads: usize, daemon: impl Future<Output = anyhow::Result<()>> + Send + 'static) -> anyhow::Result<()> {
    // Abort on a panic. The grid fails over from a dead process, but not from a process that has lost a task and still
    // answers probes.
    crate::end_on_panic(std::process::abort);
    allocator::tune_for_serving(threads);
    if let Err(error) = gridvault_os::allow_many_open_files() {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads.max(1)).enable_all().build()?;
    let outcome = runtime.block_on(async {
        let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        tokio::spawn(allocator::give_back_when_idle(OsHost::current()));
        tokio::select! {
            outcome = tokio::spawn(daemon) => return outcome?,
            _ = terminate.recv() => tracing::info!("ending on SIGTERM"),
            _ = interrupt.recv() => tracing::info!("ending on SIGINT"),
        }
        Ok(())
    });
    // Leave the runtime running until the process exits. Shutting it down would wait for stalled disks, and would fail
    // tasks one by one.
    std::mem::forget(runtime);
    outcome
}

/// What this daemon tells the grid that it runs.
fn program() -> Program {
    Program { release: crate::VERSION.clone(), ..Program::default() }
}

fn platform(security: &security::Security) -> anyhow::Result<(Platform, Arc<TcpNetwork>)> {
    let network = security.network()?;
    Ok((Platform { host: OsHost::current(), network: network.clone() }, network))
}

pub async fn listen(address: &str) -> anyhow::Result<TcpListener> {
    let addresses = tokio::net::lookup_host(address).await;
    let resolved: Option<SocketAddr> = addresses.with_context(|| format!("cannot listen on {address}"))?.next();
    let resolved = resolved.with_context(|| format!("{address} has no address"))?;
    let bind = || {
        let socket = if resolved.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(resolved)?;
        // A long backlog, because thousands of clients connect at once when a gateway dies or a grid starts.
        socket.listen(4096)
    };
    bind().with_context(|| format!("cannot listen on {address}"))
}

/// Opens the monitoring port, if the operator has asked for one.
async fn monitor(
    address: Option<&str>,
    security: &security::Security,
    subject: Arc<dyn Subject>,
) -> anyhow::Result<()> {
    if let Some(address) = address {
        tokio::spawn(gridvault_monitor::serve(listen(address).await?, security.http_acceptor()?, subject));
        tracing::info!(address, "serving health checks, metrics and the web page");
    }
    Ok(())
}

/// Reports readiness to systemd, so that `systemctl restart` returns when the daemon is back, and fails if it is not.
fn tell_systemd_of_start() {
    if let Err(error) = sd_notify::notify(false, &[sd_notify::NotifyState::Ready]) {
        tracing::warn!(%error, "cannot tell systemd that the daemon has started");
    }
}

/// The address at which others are told to find `listener`. A wildcard address is replaced by this machine's name, so
/// that one configuration file can serve all machines.
fn advertised(listener: &TcpListener, chosen: Option<Endpoint>) -> anyhow::Result<Endpoint> {
    let bound = listener.local_addr()?;
    Ok(match chosen {
        Some(chosen) => chosen,
        None if bound.ip().is_unspecified() => format!("{}:{}", host_name()?, bound.port()),
        None => bound.to_string(),
    })
}

fn host_name() -> anyhow::Result<String> {
    Ok(nix::unistd::gethostname().context("cannot find this machine's name")?.to_string_lossy().into_owned())
}

#[cfg(test)]
mod tests {
    use std::{env, os::unix::process::ExitStatusExt, process::Command};

    use gridvault_platform::Host;
    use gridvault_protocol::invariant;
    use nix::sys::{
        resource::{Resource, setrlimit},
        signal::Signal,
    };

    use super::*;

    /// Set when the test runs itself as a daemon. It says where that daemon is to break an invariant.
    const BREAK_IN: &str = "GRIDVAULT_TEST_BREAK_IN";

    /// Ends without an error if it survives the panic.
    async fn daemon_with_a_bug(place: String) -> anyhow::Result<()> {
        let host: Arc<dyn Host> = OsHost::current();
        let (alive, ended) = tokio::sync::oneshot::channel::<()>();
        let bug = move || invariant!("R5", alive.is_closed(), "a promise fell");
        match place.as_str() {
            "task" => host.spawn(async move { bug() }),
            _ => host.compute_boxed(Box::new(bug)),
        }
        _ = ended.await;
        Ok(())
    }

    #[test]
    fn a_broken_invariant_in_a_task_or_a_job_stops_the_daemon_and_says_why() {
        if let Ok(place) = env::var(BREAK_IN) {
            setrlimit(Resource::RLIMIT_CORE, 0, 0).unwrap();
            return run(2, daemon_with_a_bug(place)).unwrap();
        }
        for place in ["task", "job"] {
            let mut daemon = Command::new(env::current_exe().unwrap());
            let ended = daemon.args(["a_broken_invariant", "--nocapture"]).env(BREAK_IN, place).output().unwrap();
            let said = String::from_utf8_lossy(&ended.stderr);
            assert_eq!(ended.status.signal(), Some(Signal::SIGABRT as i32), "in a {place}: {said}");
            assert!(said.contains("invariant R5 is broken: a promise fell. This is a bug"), "in a {place}: {said}");
        }
    }
}
