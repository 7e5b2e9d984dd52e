use gridvault_block::{Address, Salt};

use super::*;

const LIMIT_BYTES: usize = 8 << 10;

#[derive(Clone)]
struct File {
    bytes: Arc<Mutex<Vec<u8>>>,
    room: usize,
}

impl SpillFile for File {
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<bool> {
        let (mut file, end) = (self.bytes.lock().unwrap(), offset as usize + bytes.len());
        if end <= self.room {
            let length = file.len().max(end);
            file.resize(length, 0);
            file[offset as usize..end].copy_from_slice(bytes);
        }
        Ok(end <= self.room)
    }

    fn read(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        Ok(self.bytes.lock().unwrap()[offset as usize..][..length].to_vec())
    }
}

fn workspace(room: usize) -> (Workspace, Arc<Memory>, File) {
    let (memory, file) = (Arc::<Memory>::default(), File { bytes: Arc::default(), room });
    (Workspace::new(memory.clone(), LIMIT_BYTES, file.clone()), memory, file)
}

fn address(number: u64) -> Address {
    Address::of(Salt::default(), &[], &number.to_le_bytes())
}

/// Adds `rows` rows for `distinct` addresses, and checks their sums.
fn sort(workspace: &Workspace, rows: u64, distinct: u64) -> SortedList<u64> {
    let (mut sorter, mut expected) = (Sorter::new(workspace), BTreeMap::<Address, u64>::new());
    for number in 0..rows {
        sorter.add([(address(number % distinct), number)]).unwrap();
        *expected.entry(address(number % distinct)).or_default() += number;
    }
    let list = sorter.into_list().unwrap();
    for first in [Address([0; 32]), address(0), Address([0x80; 32]), Address([0xff; 32])] {
        let mut rows = list.rows_from(first).unwrap();
        let expected = expected.range(first..).map(|(address, sum)| (*address, *sum));
        assert!(std::iter::from_fn(|| rows.next_row().unwrap()).eq(expected));
    }
    list
}

#[test]
fn rows_are_summed_in_bounded_memory_and_in_a_file_that_follows_the_distinct_addresses() {
    for distinct in [1, 50, 2_000, 40_000] {
        let (workspace, memory, file) = workspace(usize::MAX);
        drop(sort(&workspace, 40_000, distinct));
        assert!(memory.peak_page_bytes() <= LIMIT_BYTES);
        assert!(memory.peak_buffer_bytes() <= Workspace::buffer_limit(LIMIT_BYTES) / 4);
        assert!(file.bytes.lock().unwrap().len() as u64 <= 4 * 40 * distinct);
        assert_eq!((memory.page_bytes.load(Relaxed), workspace.0.buffer_bytes.load(Relaxed)), (0, 0));
    }
}

#[test]
fn r13_a_full_disk_does_not_stop_a_sort() {
    for room in [0, 10_000] {
        sort(&workspace(room).0, 5_000, 2_000);
    }
}

#[test]
fn a_page_that_has_rotted_is_an_error() {
    let (workspace, _, file) = workspace(usize::MAX);
    let list = sort(&workspace, 2_000, 2_000);
    file.bytes.lock().unwrap().iter_mut().step_by(40).for_each(|byte| *byte ^= 1);
    assert!(list.rows_from(Address([0; 32])).and_then(|rows| rows.into_list(&workspace)).is_err());
    assert!(workspace.has_lost_a_page());
}
