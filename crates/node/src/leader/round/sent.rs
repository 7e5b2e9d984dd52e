//! The changes to reference counts that a supernode has sent in one level of a round, kept for other leaders to pull.
//!
//! Every leader of the grid may pull a few rows. If each read its page for itself, a list that has spilled would cost a seek
//! for each supernode in each level, however short it was. So the pulls that wait for a page share one read of it.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Weak},
};

use gridvault_block::Address;
use gridvault_protocol::{
    prefix::Prefix,
    region::Region,
    spill::{ListPage, PageRows, SortedList},
};
use gridvault_wire::Fault;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

const ROWS_PER_REGION_STEP: usize = 4096;

type SharedRead = OnceCell<PageRows<u64>>;

pub(super) struct Sent {
    changes: SortedList<u64>,
    /// The most changes in one reply.
    changes_per_pull: usize,
    /// By each page's last address. A page stays in memory only until its readers have taken their rows.
    reads: Mutex<BTreeMap<Address, Weak<SharedRead>>>,
    /// Covers the addresses of all the changes, so that the coordinator knows who must pull them.
    pub region: Region,
}

impl Sent {
    /// Blocks if the list has spilled.
    pub fn new(changes: SortedList<u64>, changes_per_pull: usize) -> io::Result<Self> {
        let (mut rows, mut region) = (changes.rows_from(*Prefix::ALL.addresses().start())?, Region::default());
        while rows.peek()?.is_some() {
            let some = std::iter::from_fn(|| rows.next_row().transpose()).take(ROWS_PER_REGION_STEP);
            let some: Vec<_> = some.map(|row| Ok(Prefix::of(&row?.0))).collect::<io::Result<_>>()?;
            region = Region::around(region.prefixes().chain(some));
        }
        Ok(Self { changes, changes_per_pull, reads: Mutex::default(), region })
    }

    /// Adds to `reply` the changes under `prefix`, starting at `from`. Returns the address of the first change that did not
    /// fit.
    pub async fn add_share<F: Future<Output = Result<PageRows<u64>, Fault>>>(
        &self,
        prefix: Prefix,
        from: Address,
        reply: &mut Vec<(Address, u64)>,
        read_from_disk: impl Fn(ListPage<u64>) -> F,
    ) -> Result<Option<Address>, Fault> {
        for page in self.changes.pages_from(from) {
            let rows = match page.is_spilled() {
                true => self.shared_read(&page).get_or_try_init(|| read_from_disk(page)).await?.clone(),
                false => page.read().map_err(|error| Fault::NotNow(error.to_string()))?,
            };
            for change @ (address, _) in rows.starting_at(from) {
                if !prefix.contains(&address) {
                    return Ok(None);
                }
                if reply.len() >= self.changes_per_pull {
                    return Ok(Some(address));
                }
                reply.push(change);
            }
        }
        Ok(None)
    }

    fn shared_read(&self, page: &ListPage<u64>) -> Arc<SharedRead> {
        let mut reads = self.reads.lock();
        let read = reads.get(&page.last()).and_then(Weak::upgrade).unwrap_or_default();
        reads.insert(page.last(), Arc::downgrade(&read));
        read
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use gridvault_block::Salt;
    use gridvault_protocol::spill::{Sorter, SpillFile, Workspace};

    use super::*;

    const LIMIT_BYTES: usize = 8 << 20;

    #[derive(Default)]
    struct File(Mutex<BTreeMap<u64, Vec<u8>>>);

    impl SpillFile for File {
        fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<bool> {
            self.0.lock().insert(offset, bytes.to_vec());
            Ok(true)
        }

        fn read(&self, offset: u64, _: usize) -> io::Result<Vec<u8>> {
            Ok(self.0.lock()[&offset].clone())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_thousand_pulls_of_a_spilled_list_read_each_page_about_once() {
        let workspace = Workspace::new(Arc::default(), LIMIT_BYTES, File::default());
        let _all_memory = workspace.keep(vec![0; LIMIT_BYTES]).unwrap();
        let rows =
            BTreeMap::from_iter((0..4000u64).map(|it| (Address::of(Salt::default(), &[], &it.to_le_bytes()), it)));
        let mut sorter = Sorter::new(&workspace);
        sorter.extend(rows.clone());
        let (sent, reads) = (Sent::new(sorter.into_list().unwrap(), 100).unwrap(), Mutex::new(0));

        let read = async |page: ListPage<u64>| {
            *reads.lock() += 1;
            tokio::time::sleep(Duration::from_millis(8)).await;
            Ok(page.read().unwrap())
        };
        let pull = async |prefix: Prefix| {
            let mut reply = Vec::new();
            assert_eq!(sent.add_share(prefix, *prefix.addresses().start(), &mut reply, &read).await.unwrap(), None);
            reply
        };
        let pulled = join_all(Prefix::ALL.parts(10).into_iter().map(pull)).await;

        assert!(pulled.into_iter().flatten().eq(rows));
        let pages = sent.changes.pages().count();
        assert!((pages..2 * pages).contains(&reads.lock()), "{reads:?} reads of {pages} pages");
        assert!(sent.reads.lock().values().all(|read| read.strong_count() == 0), "no page stays in memory");
    }
}
