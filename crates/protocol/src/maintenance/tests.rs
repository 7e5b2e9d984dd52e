use super::*;
use crate::{
    manifest::Record,
    map::{DiskId, Holder, Mount, NodeId, Slot},
    state::tests::{Chain, FRAGMENT, at, container, leaf},
    survey::{Held, SAMPLE_BYTES, compare},
};

/// Plans tasks for a supernode with one full container for each item of `fragments`, which says how many owners hold
/// that container.
fn tasks(fragments: &[usize], change: impl FnOnce(&mut TaskPlanner)) -> MaintenanceTasks {
    tasks_with_log(fragments, 0, change)
}

fn tasks_with_log(fragments: &[usize], log_bytes: u64, change: impl FnOnce(&mut TaskPlanner)) -> MaintenanceTasks {
    let mut chain = Chain::new();
    for number in 0..2 * fragments.len() as u32 {
        let location = at(container(1, number / 2), number % 2);
        chain.append([leaf(number, location)]);
    }
    chain.append([Record::CloseContainer]);
    let state = chain.state;
    let holdings = std::array::from_fn(|slot| {
        let held = state.index.containers().iter().filter(|(id, _)| slot < fragments[id.number as usize]);
        let containers = held.map(|(id, it)| (*id, Held { length: it.length, checked: Some(0), ..Held::default() }));
        let empty = Inventory { joined: true, log_checked: Some(0), log_bytes, ..Inventory::empty(Mount(0)) };
        Holdings { owner: Some(Inventory { containers: containers.collect(), ..empty }), ..Holdings::default() }
    });
    let owner = |slot: usize| Holder { node: NodeId(slot as u32), disk: DiskId(slot as u64) };
    let slots = std::array::from_fn(|slot| Slot::new(owner(slot), None));
    let (prefix, start) = (state.prefix, state.position);
    let supernode = Supernode { predecessor: None, prefix, term: start.term.next(), start, leader: 0, slots };
    let mut planner = TaskPlanner {
        state: &state,
        supernode: &supernode,
        holdings: &holdings,
        findings: &compare(&state, &supernode, &holdings, SAMPLE_BYTES),
        unconfirmed: &[],
        settings: &Settings { container_bytes: 2 * u64::from(FRAGMENT) * QUORUM as u64, ..Settings::default() },
        scrub: &Scrub::default(),
        suspects: &BTreeSet::new(),
        failed_rewrites: &BTreeSet::new(),
        conversion: Conversion::BothWays,
        unconverted: &BTreeSet::new(),
        loss_suspected: false,
        open: true,
        reexamine: false,
        thorough: false,
        erasing: false,
        log_unerased: false,
        checkpoint_overdue: false,
        checkpoint_lacks_room: false,
        busy: false,
    };
    change(&mut planner);
    planner.tasks()
}

#[test]
fn r13_containers_with_the_fewest_fragments_are_filled_first() {
    let fill = |number, lacking_from: u8, urgency| MaintenanceTask::Fill {
        container: container(1, number),
        slots: (lacking_from..12).collect(),
        urgency,
        up_to: None,
    };
    assert_eq!(
        tasks(&[10, 9, 12, 10, 11], |_| {}).list,
        [
            fill(1, 9, Urgency::Critical),
            fill(3, 10, Urgency::High),
            fill(0, 10, Urgency::High),
            fill(4, 11, Urgency::Normal)
        ]
    );
}

#[test]
fn r19_an_overdue_checkpoint_waits_for_no_repair() {
    let place = |overdue| {
        let change = |planner: &mut TaskPlanner| planner.checkpoint_overdue = overdue;
        let list = tasks_with_log(&[10, 9, 10, 11], 1 << 30, change).list;
        list.iter().position(|task| matches!(task, MaintenanceTask::Checkpoint { .. }))
    };
    assert_eq!([false, true].map(place), [Some(3), Some(0)]);
}

#[test]
fn scrubs_that_overtake_each_other_reach_the_files_that_all_disks_have_forgotten() {
    let mut checked = [None; 8];
    for pass in 1..=4 {
        let scrub_two = |planner: &mut TaskPlanner| {
            let mut findings = planner.findings.to_vec();
            for finding in &mut findings {
                finding.owners = [Possession::Holds(checked[finding.id.number as usize]); SLOTS];
            }
            let scrub = &Scrub { pass, ..Scrub::default() };
            let fills = TaskPlanner { findings: &findings, scrub, ..*planner }.tasks().list.into_iter();
            let fills = fills.filter_map(|task| match task {
                MaintenanceTask::Fill { container, .. } => Some(container),
                _ => None,
            });
            fills.take(2).for_each(|container| checked[container.number as usize] = Some(pass));
        };
        tasks(&[12; 8], scrub_two);
    }
    assert!(checked.iter().all(Option::is_some), "{checked:?}");
}

#[test]
fn r13_a_full_owner_that_lacks_the_checkpoint_lacks_room() {
    for full in [false, true] {
        let change = |planner: &mut TaskPlanner| {
            let mut holdings = planner.holdings.clone();
            let owner = holdings[5].owner.as_mut().unwrap();
            (owner.log_checked, owner.spare_bytes) = (None, if full { 0 } else { u64::MAX });
            let tasks = TaskPlanner { holdings: &holdings, ..*planner }.tasks();
            assert_eq!((tasks.list, tasks.lacks_room), (vec![MaintenanceTask::CheckLog(5)], full));
        };
        tasks(&[12], change);
    }
}

#[test]
fn r13_a_full_owner_is_given_no_ordinary_repair_but_that_of_a_file_with_a_gap() {
    for has_gap in [false, true] {
        let change = |planner: &mut TaskPlanner| {
            let (mut holdings, container) = (planner.holdings.clone(), container(1, 0));
            let owner = holdings[5].owner.as_mut().unwrap();
            owner.spare_bytes = 0;
            owner.containers.insert(container, Held { length: FRAGMENT, has_gap, ..Held::default() });
            let findings = compare(planner.state, planner.supernode, &holdings, SAMPLE_BYTES);
            let tasks = TaskPlanner { holdings: &holdings, findings: &findings, ..*planner }.tasks();
            let fill = MaintenanceTask::Fill { container, slots: vec![5], urgency: Urgency::Normal, up_to: None };
            assert_eq!(tasks.list, Vec::from_iter(has_gap.then_some(fill)));
        };
        tasks(&[12], change);
    }
}
