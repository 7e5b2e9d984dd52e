//! A checkpoint and the manifests after it, as a leader loads them and then works with them.
//!
//! The parts of the input are a page of entries, a page of children, the rest of the state, a directory, and
//! the records of each batch.

use gridvault_api::ListRequest;
use gridvault_block::{Address, Domain};
use gridvault_protocol::{
    checkpoint::{Checkpoint, Delta, Reader, Run, Writer},
    frame,
    limits::PIECE_BYTES,
    locate::{Mentions, Search},
    manifest::{Link, Manifest, Record},
    map::Position,
    round::{Changes, Phase, Round},
    spill::Workspace,
    state::State,
    survey,
};
use gridvault_wire::{Request, peer::Append};

use crate::input::{decode, encode, join, seal, split};

/// The runs' files, by their ids.
type Files = Vec<Vec<u8>>;

pub fn run(input: &[u8]) {
    let [entries, children, roots, rest, directory, batches @ ..] = &split(input)[..] else { return };
    let mut files = vec![[entries, children, roots, rest, directory].map(|part| seal(part)).concat()];
    let loaded = open(&files, rest, seal(directory).len());
    let mut kept = usize::from(loaded.is_some());
    let (mut state, last) = loaded.unwrap_or_default();
    let addresses: Vec<_> = state.index.range(..).map(|(address, _)| address).collect();
    let found = last.locate(&reader(&files), &addresses).unwrap_or_default();
    // No writer makes a run whose directory misplaces its pages.
    let is_indexed = found.iter().flatten().count() == addresses.len();
    let mut search = Search::new(addresses.into_iter().zip(found));
    let (mut delta, mut mentions, prefix) = (Delta::default(), Mentions::default(), state.prefix);
    for records in batches.iter().filter_map(|batch| decode(batch)) {
        let position = Position { number: state.position.number.wrapping_add(1), ..state.position };
        let manifest = Manifest { link: Link { position, previous: state.position }, records };
        // The children of a split keep their parent's runs. A chain that widened again would find dropped entries
        // there.
        let opened = |record: &Record| if let Record::BeginTerm { prefix, .. } = record { Some(*prefix) } else { None };
        let prefixes: Vec<_> = [state.prefix].into_iter().chain(manifest.records.iter().filter_map(opened)).collect();
        if !prefixes.is_sorted_by(|before, after| before.covers(*after)) {
            kept = 0;
        }
        state.apply(&manifest);
        search.scan(&manifest);
        mentions.scan(0, &manifest);
        delta.scan(&manifest).unwrap();
    }
    examine(&state);

    // No leader widens its prefix, or stores a block that lies outside it.
    let is_sane = prefix.covers(state.prefix) && state.index.range(..).all(|(it, _)| state.prefix.contains(&it));
    let writer = Writer::new(1, state.clone(), last, kept, delta).unwrap();
    if let Some(checkpoint) = write(writer, &mut files).filter(|_| is_indexed && is_sane) {
        assert!(checkpoint.load(&reader(&files)).unwrap() == state, "R3: a checkpoint carries the whole state");
    }
}

fn reader(files: &Files) -> impl Fn(&Run, u64, usize) -> std::io::Result<Vec<u8>> {
    |run, offset, length| Ok(files[run.id as usize].iter().skip(offset as usize).take(length).copied().collect())
}

fn open(files: &Files, rest: &[u8], directory_bytes: usize) -> Option<(State, Reader)> {
    let run = [[0, files[0].len(), 0, 0, files[0].len() - directory_bytes, 0]];
    let checkpoint: Checkpoint = decode(&encode(&(decode::<State>(rest)?.position, &run[..], 0u64)))?;
    Some((checkpoint.load(&reader(files)).ok()?, checkpoint.open(&reader(files)).ok()?))
}

fn write(mut writer: Writer, files: &mut Files) -> Option<Checkpoint> {
    let mut file = Vec::new();
    loop {
        let (piece, checkpoint) = writer.piece(&reader(files), PIECE_BYTES).ok()?;
        file.extend(piece);
        if checkpoint.is_some() {
            files.push(file);
            return checkpoint;
        }
    }
}

/// The bodies of the frames of a run, if it has one page of each kind.
fn parts_of(state: &State, log: &[&Manifest]) -> Option<Vec<Vec<u8>>> {
    let (mut delta, mut files) = (Delta::default(), Files::new());
    log.iter().for_each(|manifest| delta.scan(manifest).unwrap());
    write(Writer::new(0, state.clone(), Reader::default(), 0, delta).unwrap(), &mut files)?;
    let mut file = &files[0][..];
    let bodies: Vec<_> = std::iter::from_fn(|| Some(frame::take_body(&mut file).ok()?.to_vec())).collect();
    (bodies.len() == 5).then_some(bodies)
}

/// All that a leader works out from a state.
pub fn examine(state: &State) {
    state.contents();
    state.roots.list(
        &gridvault_api::Grant::founder(),
        &ListRequest { all_versions: true, ..ListRequest::default() },
        usize::MAX,
        &Default::default(),
    );
    state.index.range(..).for_each(|(address, _)| _ = state.offer(Domain::SHARED, &address));
    let (supernode, holdings) = (super::map::any_supernode(), Default::default());
    survey::summarize(state, &supernode, &holdings, &survey::compare(state, &supernode, &holdings, 128 << 20));

    let mut round = Round::new(Workspace::default());
    for phase in [Phase::Up, Phase::Down, Phase::Audit] {
        let mut changes = Changes::new(round.workspace());
        while let Ok(mut sending) = round.level(state, phase, changes) {
            // The children of pointer blocks are on disk, and not in the state.
            while !sending.parents().is_empty() {
                sending.add_children(&vec![Vec::new().into(); sending.parents().len()]).unwrap();
            }
            let mut sent = sending.finish().unwrap().rows_from(Address([0; 32])).unwrap();
            // The others would go to other supernodes.
            let sent = std::iter::from_fn(|| sent.next_row().unwrap());
            let ours: Vec<_> = sent.filter(|(address, _)| state.index.get(address).is_some()).collect();
            if ours.is_empty() {
                break;
            }
            changes = Changes::new(round.workspace());
            changes.add(ours).unwrap();
        }
    }
    let mut round_result = round.round_result();
    while let Ok((_, false)) = round_result.next_part(1024) {}
    drop(round.disputed(state));
}

pub fn seeds() -> Vec<Vec<u8>> {
    let requests = super::node::requests().into_iter().filter(|request| request[1] == Append::KIND);
    let appends = requests.filter_map(|request| decode::<Append>(&request[2..]));
    let batches: Vec<Manifest> = appends.filter_map(|append| decode(&append.manifest)).collect();
    let (mut state, mut log, mut seeds) = (State::default(), Vec::new(), Vec::new());
    let mut loadable = 0;
    for (index, manifest) in batches.iter().enumerate() {
        let parts = parts_of(&state, &log).unwrap_or(vec![Vec::new(); 5]);
        let files = vec![parts.iter().flat_map(|part| seal(part)).collect()];
        loadable += usize::from(open(&files, &parts[3], seal(&parts[4]).len()).is_some());
        let next = batches[index..].iter().take(4).map(|manifest| encode(&manifest.records));
        seeds.push(join(parts.into_iter().chain(next)));
        if manifest.link.previous == state.position {
            state.apply(manifest);
            log.push(manifest);
        }
    }
    assert!(loadable > 0, "the seeds no longer follow the format of a run");
    seeds
}
