//! R2: whatever is asked, and whatever the key holds, a refusal leaves only its answer and a line in the audit log.

use gridvault_api::{
    Act, Action, Amendment, Condition, Deletion, Displacement, Grant, Origin, Role, Root, RootRequest, Until, Version,
    VersionId,
};

use super::{Stamp, effects::Effect};
use crate::state::tests::Chain;

struct Dice(blake3::OutputReader);

impl Dice {
    fn below(&mut self, end: u64) -> u64 {
        let mut bytes = [0; 8];
        self.0.fill(&mut bytes);
        u64::from_le_bytes(bytes) % end
    }

    fn pick<T: Clone>(&mut self, all: &[T]) -> T {
        all[self.below(all.len() as u64) as usize].clone()
    }
}

fn draw(dice: &mut Dice, mut request: RootRequest, live: &[Root]) -> RootRequest {
    let retention = request.retention_mut().unwrap();
    retention.held_until_ms = dice.pick(&[0, 5000]);
    retention.lock = dice.pick(&[None, None, None, Some(Until::At { time_ms: 5000 })]);
    if dice.below(3) > 0 {
        let (grid, version, time_ms) = (1 + dice.below(2), 1 + dice.below(4), dice.below(4) * 10_000_000);
        let id = VersionId([(grid * 16 + version) as u8; 16]);
        retention.facts.origin =
            Some(Origin { grid, id, version: Version(version), began_ms: time_ms, time_ms }.into());
    }
    if live.is_empty() {
        return request;
    }
    let (one, other) = (dice.pick(live), dice.pick(live));
    retention.neighbours.older = other.version;
    match dice.below(10) {
        0 => retention.replaces = Some(Deletion::Through(one.version)),
        1 => request.action = dice.pick(&[Deletion::Only(one.version), Deletion::Through(one.version)]).into(),
        2 => request.action = Displacement::all_of(&[&one], &[&other]).remove(0).into(),
        3 => request.action = Action::Lock { version: one.version, until: Until::At { time_ms: dice.below(9000) } },
        4 => request.action = Amendment::hold(&one, dice.below(9000)).into(),
        5 | 6 => request.action = Action::ReleaseAndDelete(Amendment::hold(&one, dice.pick(&[0, 0, 3000]))),
        _ => {}
    }
    request.only_if = (dice.below(8) == 0).then_some(Condition::Newest(other.version));
    request
}

#[test]
fn r2_no_refused_request_changes_the_state() {
    let (mut refusals, mut for_rivals) = (0, 0);
    for seed in 0..500_u64 {
        let mut dice = Dice(blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof());
        let mut chain = Chain::new();
        for id in 0..20 {
            let fresh = chain.retention("ledger", id);
            let live = Vec::from_iter(chain.state.roots.versions_of(&fresh.key).values().cloned());
            let request = draw(&mut dice, fresh, &live);
            let by =
                Grant { role: dice.pick(&[Role::Admin, Role::Admin, Role::Write, Role::Copy]), ..Grant::founder() };
            let stamp = Stamp { by: by.into(), agreed_ms: Some(1000), ..Stamp::default() };
            let Ok((decision, _)) = chain.state.roots.decide(&request, &stamp, chain.state.epoch(), false) else {
                continue;
            };
            if let Err(error) = &decision.answer.reply {
                refusals += 1;
                for_rivals += u32::from(error.to_string().contains("may be newer"));
                let is_a_note = |it: &Effect| matches!(it, Effect::Audit(it) if matches!(it.act, Act::Thwarted { .. }));
                assert!(decision.effects.iter().all(is_a_note), "seed {seed}: {decision:?}");
            }
            chain.append([crate::manifest::Record::Root(decision.into())]);
        }
    }
    assert!(refusals > 500 && for_rivals > 0, "{refusals}, of which {for_rivals} for the sake of a rival");
}
