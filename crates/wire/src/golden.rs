//! R26: every kind of request and reply, every record, and the map are as their level has them.

use gridvault_golden::Golden;
use gridvault_protocol::{
    checkpoint::Checkpoint,
    delta::MapDelta,
    manifest::Manifest,
    map::Map,
    placement::Acknowledged,
    state::{State, StateRow},
};

use crate::{Fault, Request, access, control, jobs, leader, levels, names, peer, roll_call, round, trails, usage};

pub fn add<R: Request>(golden: &mut Golden) {
    golden.add::<R>(&format!("Kind {:03} of level {}", R::KIND, R::LEVEL));
    golden.add::<Result<R::Reply, Fault>>(&format!("Kind {:03}'s reply", R::KIND));
}

#[test]
fn r26_golden_messages_and_records() {
    let mut golden = Golden::default();
    golden.add::<Manifest>("A frame of a log");
    golden.add::<Option<Checkpoint>>("The base of a log");
    golden.add::<Vec<StateRow>>("A checkpoint's page of tables");
    golden.add::<State>("A checkpoint's state");
    golden.add::<Map>("A stored map");
    golden.add::<MapDelta>("A stored delta");
    golden.add::<Vec<gridvault_protocol::abandonment::Gap>>("A map's aborts, after its level from 13 on");
    golden.add::<Acknowledged>("The registry's acknowledged batches");
    // A module that this list lacks has a function that is never used, which CI refuses.
    let modules: [fn(&mut Golden); _] = [
        access::add_all,
        control::add_all,
        jobs::add_all,
        leader::add_all,
        add::<leader::Write>,
        levels::add_all,
        names::add_all,
        peer::add_all,
        add::<peer::ReadRun>,
        roll_call::add_all,
        round::add_all,
        trails::add_all,
        usage::add_all,
    ];
    modules.iter().for_each(|add_all| add_all(&mut golden));
    golden.check("messages");
}
