//! Input for failure detection: when each other node last answered anything, and whether a call is waiting for it.
//!
//! A busy node is late with every answer but keeps answering. So the time since its last answer tells it from a dead
//! node better than the latency of any one call does.

use std::{collections::BTreeMap, time::Duration};

use gridvault_protocol::{map::NodeId, report::Testimony};
use gridvault_wire::Fault;
use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Default)]
pub struct Hearing(Mutex<BTreeMap<NodeId, Line>>);

#[derive(Clone, Copy, Default)]
struct Line {
    answered: Option<Instant>,
    calls: u32,
    /// Since when there have been calls, and no answer.
    awaited: Option<Instant>,
    /// Likewise for pings, which no disk or budget can hold up.
    pinged: Option<Instant>,
    /// A ping has failed, and nothing has been heard since.
    is_given_up: bool,
}

/// Ends a call, which may be dropped at any time.
struct Call<'a> {
    hearing: &'a Hearing,
    node: NodeId,
    is_answered: bool,
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        let (mut lines, answered) = (self.hearing.0.lock(), self.is_answered.then(Instant::now));
        let Some(line) = lines.get_mut(&self.node) else { return };
        line.calls -= 1;
        line.is_given_up &= answered.is_none();
        line.answered = answered.or(line.answered);
        line.awaited = answered.or(line.awaited).filter(|_| line.calls > 0);
        line.pinged = line.pinged.filter(|_| line.calls > 0 && answered.is_none());
    }
}

impl Hearing {
    pub async fn listen<T>(&self, node: NodeId, reply: impl Future<Output = Result<T, Fault>>) -> Result<T, Fault> {
        let mut call = self.begin(node);
        let reply = reply.await;
        call.is_answered = !matches!(reply, Err(Fault::Unreachable(_)));
        reply
    }

    fn begin(&self, node: NodeId) -> Call<'_> {
        let mut lines = self.0.lock();
        let line = lines.entry(node).or_default();
        line.calls += 1;
        line.awaited.get_or_insert_with(Instant::now);
        Call { hearing: self, node, is_answered: false }
    }

    pub fn note_ping(&self, node: NodeId) {
        self.0.lock().entry(node).or_default().pinged.get_or_insert_with(Instant::now);
    }

    pub fn give_up(&self, node: NodeId) {
        self.0.lock().entry(node).or_default().is_given_up = true;
    }

    pub fn is_given_up(&self, node: NodeId) -> bool {
        self.0.lock().get(&node).is_some_and(|line| line.is_given_up)
    }

    pub fn pinged_in_vain(&self, time: Duration) -> Vec<NodeId> {
        let in_vain = |line: &Line| line.pinged.is_some_and(|at| at.elapsed() >= time);
        self.0.lock().iter().filter(|(_, line)| in_vain(line)).map(|(node, _)| *node).collect()
    }

    pub fn has_heard_within(&self, node: NodeId, time: Duration) -> bool {
        self.0.lock().get(&node).and_then(|line| line.answered).is_some_and(|at| at.elapsed() < time)
    }

    pub fn testimony(&self, of: NodeId) -> Testimony {
        let Line { answered, awaited, .. } = self.0.lock().get(&of).copied().unwrap_or_default();
        let ms_since = |then: Instant| then.elapsed().as_millis().try_into().unwrap_or(u32::MAX);
        Testimony { of, heard_ms_ago: answered.map(ms_since), awaited_ms: awaited.map_or(0, ms_since) }
    }
}
