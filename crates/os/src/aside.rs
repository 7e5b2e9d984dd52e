//! Running a task on other threads than the runtime's, whose timers and sockets it still uses.

use std::{
    sync::Arc,
    task::{Context, Wake, Waker},
};

use futures::future::BoxFuture;
use gridvault_platform::completion;
use tokio::{runtime::Handle, sync::Notify};

use crate::pool::Pool;

#[derive(Default)]
struct Woken(Notify);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

/// Has `pool` poll the task whenever that is woken, until it ends.
pub(crate) async fn run_aside(pool: Arc<Pool>, mut task: BoxFuture<'static, ()>) {
    let woken = Arc::new(Woken::default());
    loop {
        let ((done, polled), runtime, waker) = (completion(), Handle::current(), Waker::from(woken.clone()));
        pool.submit(Box::new(move || {
            let _runtime = runtime.enter();
            let is_pending = task.as_mut().poll(&mut Context::from_waker(&waker)).is_pending();
            done.send(is_pending.then_some(task));
        }));
        let Some(pending) = polled.await else { return };
        task = pending;
        woken.0.notified().await;
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use gridvault_platform::Host;

    use super::*;
    use crate::OsHost;

    #[tokio::test]
    async fn the_runtimes_only_thread_goes_on_while_a_task_aside_blocks() {
        let host: Arc<dyn Host> = OsHost::current();
        let ((release, released), (blocks, is_blocking)) = (mpsc::channel(), tokio::sync::oneshot::channel());
        let task = host.aside(async move {
            tokio::time::sleep(Duration::from_millis(1)).await;
            blocks.send(()).unwrap();
            released.recv_timeout(Duration::from_secs(60))
        });
        is_blocking.await.unwrap();
        release.send(7).unwrap();
        assert_eq!(task.await, Ok(7));
    }
}
