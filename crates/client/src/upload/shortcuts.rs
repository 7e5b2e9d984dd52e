//! Sends a fast stream's bundles straight to the nodes that lead their homes.
//!
//! A gateway that forwards a bundle decrypts and encrypts it once more, and its one network thread bounds the stream. But a
//! shortcut takes a connection, which only a fast stream uses often enough. Every node takes every write, so a wrong or an
//! unreachable shortcut costs only the hop.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use gridvault_api::{AdminCommand, AdminReply, NewBlock, SMALL_WRITE_BYTES};
use gridvault_block::Home;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::session::Session;

/// A stream is fast if it writes this much within a [`PERIOD`], which is 16 MiB/s.
const FAST_BYTES: usize = 32 << 20;
const PERIOD: Duration = Duration::from_secs(2);
/// How long the list of leaders and the connections are kept.
const KEPT_FOR: Duration = Duration::from_secs(30);
const MAX_CONNECTIONS: usize = 32;

#[derive(Default)]
pub(super) struct Shortcuts(Mutex<State>);

#[derive(Default)]
struct State {
    /// When the present period began, and what has been written in it.
    period: Option<(Instant, usize)>,
    asked_at: Option<Instant>,
    leaders: Vec<(Home, String)>,
    /// The least recently used first.
    sessions: VecDeque<(String, Arc<Session>)>,
}

impl Shortcuts {
    /// The session for a write of these `blocks`, unless that is the `usual` one.
    pub async fn for_write(&self, usual: &Session, blocks: &[NewBlock]) -> Option<Arc<Session>> {
        let (home, bytes) = (blocks.first()?.address.home(), blocks.iter().map(NewBlock::weight).sum());
        if !usual.client.options.discover
            || bytes < SMALL_WRITE_BYTES
            || blocks.iter().any(|it| it.address.home() != home)
        {
            return None;
        }
        if self.0.lock().is_time_to_ask(bytes)
            && let Ok(gateway) = usual.client.gateways.current().1
            && let Ok(Ok(AdminReply::Leaders(leaders))) =
                timeout(PERIOD, gateway.execute(AdminCommand::ListLeaders)).await
        {
            self.0.lock().leaders = leaders;
        }
        self.0.lock().session_for(usual, home)
    }
}

impl State {
    fn is_time_to_ask(&mut self, bytes: usize) -> bool {
        if self.asked_at.is_some_and(|at| at.elapsed() > KEPT_FOR) {
            *self = Self::default();
        }
        self.period.take_if(|(began, _)| began.elapsed() > PERIOD);
        let (_, written) = self.period.get_or_insert((Instant::now(), 0));
        *written += bytes;
        let is_due = *written >= FAST_BYTES && self.asked_at.is_none();
        self.asked_at = self.asked_at.or(is_due.then(Instant::now));
        is_due
    }

    fn session_for(&mut self, usual: &Session, home: Home) -> Option<Arc<Session>> {
        let (_, endpoint) = self.leaders[..self.leaders.partition_point(|(first, _)| *first <= home)].last()?;
        let known = self.sessions.iter().position(|(it, _)| it == endpoint).and_then(|at| self.sessions.remove(at));
        let (endpoint, session) = known.unwrap_or_else(|| (endpoint.clone(), usual.through(endpoint.clone()).into()));
        if self.sessions.len() >= MAX_CONNECTIONS {
            self.sessions.pop_front();
        }
        self.sessions.push_back((endpoint, session.clone()));
        Some(session)
    }
}
