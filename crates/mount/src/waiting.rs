//! Lets a request wait for the grid without holding up other requests, or the death of the program that made it.

use std::{fs, time::Duration};

use fuser::Errno;
use futures::FutureExt;
use rustix::process::Signal;
use tokio::{runtime::Handle, time::sleep};

/// The kernel's own interrupts do not serve: it sends one for the first signal, handled or not, and none for a later `SIGKILL`.
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// Passes the outcome of `work` to `reply`, or `EINTR` once the thread `caller` has been killed. Most work needs no wait,
/// and is done on this thread, which is twice as quick as on a task.
pub fn answer<T>(
    runtime: &Handle,
    caller: u32,
    work: impl Future<Output = Result<T, Errno>> + Send + 'static,
    reply: impl FnOnce(Result<T, Errno>) + Send + 'static,
) where
    T: Send + 'static,
{
    let (_entered, mut work) = (runtime.enter(), work.boxed());
    match (&mut work).now_or_never() {
        Some(outcome) => reply(outcome),
        None => drop(runtime.spawn(async move {
            reply(tokio::select! {
                outcome = work => outcome,
                () = until_killed(caller) => Err(Errno::EINTR),
            })
        })),
    }
}

async fn until_killed(thread: u32) {
    sleep(LOOK_EVERY).await;
    while !is_being_killed(thread) {
        sleep(LOOK_EVERY).await;
    }
}

/// Linux turns a signal that ends a process into a pending `SIGKILL` for each of its threads.
fn is_being_killed(thread: u32) -> bool {
    let status = fs::read(format!("/proc/{thread}/status")).unwrap_or_default();
    let status = String::from_utf8_lossy(&status);
    let pending = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigPnd:")?.trim(), 16).ok());
    pending.is_some_and(|signals| signals >> (Signal::KILL.as_raw() - 1) & 1 == 1)
}
