//! A checkpoint and the manifests after it, as a leader loads them and then works with them.
//!
//! The parts of the input are a page of entries, the rest of the state, and the records of each batch.

use gridvault_api::ListRequest;
use gridvault_block::{Address, Domain};
use gridvault_protocol::{
    checkpoint::{Checkpoint, Writer},
    locate::Search,
    manifest::{Link, Manifest},
    map::Position,
    round::{Changes, Phase, Round},
    state::{Entry, State},
    survey,
};
use gridvault_wire::{Request, peer::Append};

use crate::input::{decode, encode, join, seal, split};

pub fn run(input: &[u8]) {
    let [page, rest, batches @ ..] = &split(input)[..] else { return };
    let mut state = load(page, rest).unwrap_or_default();
    let mut search = Search::new(state.index.range(..).map(|(address, entry)| (*address, Some(entry.clone()))));
    for records in batches.iter().filter_map(|batch| decode(batch)) {
        let position = Position { number: state.position.number.wrapping_add(1), ..state.position };
        let manifest = Manifest { link: Link { position, previous: state.position }, records };
        state.apply(&manifest);
        search.scan(&manifest);
    }
    examine(&state);

    let (mut writer, mut file) = (Writer::new(state.clone()), Vec::new());
    let checkpoint = loop {
        let (piece, checkpoint) = writer.piece();
        file.extend(piece);
        if let Some(checkpoint) = checkpoint {
            break checkpoint;
        }
    };
    assert!(checkpoint.load(reader(&file)).unwrap() == state, "R3: a checkpoint carries the whole state");
}

fn reader(file: &[u8]) -> impl Fn(u64, usize) -> std::io::Result<Vec<u8>> {
    |offset, length| Ok(file[offset as usize..][..length].into())
}

fn load(page: &[u8], rest: &[u8]) -> Option<State> {
    let position = decode::<State>(rest)?.position;
    let (page, rest) = (seal(page), seal(rest));
    let directory = seal(&encode(&(vec![Address([0; 32])], vec![page.len() as u64])));
    let file = [&page[..], &rest, &directory].concat();
    let checkpoint: Checkpoint = decode(&encode(&(position, file.len(), page.len() + rest.len(), 0)))?;
    checkpoint.load(reader(&file)).ok()
}

/// All that a leader works out from a state.
pub fn examine(state: &State) {
    state.contents();
    state.roots.list(&gridvault_api::Grant::founder(), &ListRequest { all_versions: true, ..ListRequest::default() });
    state.index.range(..).for_each(|(address, _)| _ = state.offer(Domain::SHARED, address));
    let (supernode, holdings) = (super::map::any_supernode(), Default::default());
    survey::summarize(state, &supernode, &holdings, &survey::compare(state, &supernode, &holdings));

    let mut round = Round::default();
    for phase in [Phase::Up, Phase::Down, Phase::Audit] {
        let mut changes = Changes::new();
        while let Ok(sent) = round.level(state, phase, &changes) {
            // The others would go to other supernodes.
            changes = sent.into_iter().filter(|(address, _)| state.index.get(address).is_some()).collect();
            if changes.is_empty() {
                break;
            }
        }
    }
    round.verdict().count();
    round.disputed(state);
}

pub fn seeds() -> Vec<Vec<u8>> {
    let requests = super::node::requests_to(3).into_iter().filter(|request| request[1] == Append::KIND);
    let appends = requests.filter_map(|request| decode::<Append>(&request[2..]));
    let batches: Vec<Manifest> = appends.filter_map(|append| decode(&append.manifest)).collect();
    let (mut state, mut seeds) = (State::default(), Vec::new());
    for (index, manifest) in batches.iter().enumerate() {
        let page: Vec<(&Address, &Entry)> = state.index.range(..).collect();
        let next = batches[index..].iter().take(4).map(|manifest| encode(&manifest.records));
        seeds.push(join([encode(&page), encode(&state)].into_iter().chain(next)));
        if manifest.link.previous == state.position {
            state.apply(manifest);
        }
    }
    seeds
}
