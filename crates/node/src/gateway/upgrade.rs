//! The commands about the grid's level. Only nodes know where all the coordinators are, so a gateway asks those.

use std::time::Duration;

use gridvault_api::{AdminReply, Daemon, DaemonKind, Error, Program, Result, Upgrade};
use gridvault_wire::levels::{AskDaemons, NoteEndpoint};

use super::{admin_commands::AdminCommands, status_poll::StatusPoll};

const TIMEOUT: Duration = Duration::from_secs(2);
/// An endpoint that starts waits for its answer, which does not depend on the coordinators'.
const NOTE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_NAME_BYTES: usize = 512;

impl AdminCommands<'_> {
    pub(super) async fn read_upgrade(&self) -> Result<Upgrade> {
        let (status, coordinators) =
            (StatusPoll { host: self.host, router: self.router }.run().await?, &self.router.coordinators);
        if status.may_be_cut_off() {
            return Err(Error::Unavailable("this node reaches no more than half of the nodes".into()));
        }
        let answers = coordinators.ask_all(&AskDaemons, coordinators.stretched(TIMEOUT)).await;
        let mut daemons = Vec::new();
        for (address, answer) in coordinators.endpoints().iter().zip(answers) {
            let silent = |_| vec![Daemon { kind: DaemonKind::Coordinator, name: address.clone(), program: None }];
            daemons.extend(answer.unwrap_or_else(silent));
        }
        let nodes = status.nodes.into_iter();
        daemons.extend(nodes.map(|node| Daemon { kind: DaemonKind::Node, name: node.name, program: node.program }));
        // A coordinator may have missed an endpoint's restart, which is then listed twice.
        daemons.sort_by_key(|it| (it.kind, it.name.clone(), it.program.as_ref().map(|it| it.release.clone())));
        daemons.dedup();
        let level = status.level.unwrap_or_default();
        let supernodes_behind = status.supernodes.iter().filter(|it| it.level < Some(level)).count() as u32;
        Ok(Upgrade { level, supernodes_behind, daemons })
    }

    pub(super) async fn announce_endpoint(&self, name: String, program: Program) -> Result<AdminReply> {
        if name.len().max(program.release.len()) > MAX_NAME_BYTES {
            return Err(Error::Invalid(format!("an endpoint's name and release may have {MAX_NAME_BYTES} bytes each")));
        }
        self.router.map.await_news().await;
        let level = self.router.map.current()?.level;
        if program.speaks(level) {
            self.router.coordinators.ask_all(&NoteEndpoint { name, program }, NOTE_TIMEOUT).await;
        }
        Ok(AdminReply::Level(level))
    }
}
