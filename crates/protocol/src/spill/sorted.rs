//! An external merge sort of rows by address, which combines the rows that have the same address.

use std::{io, marker::PhantomData, sync::Arc};

use gridvault_block::Address;

use super::{Metered, Page, Workspace};

/// The fractions of a job's buffer limit that are taken by one page, and by the rows that wait to be sorted.
const PAGE_FRACTION: usize = 512;
const SORT_FRACTION: usize = 16;
const MERGE_AT: usize = 3;
const ADDRESS_BYTES: usize = size_of::<Address>();

/// What a row holds besides its address.
pub trait Value: Copy {
    const BYTES: usize;

    fn write(self, to: &mut Vec<u8>);

    /// From exactly `BYTES` bytes.
    fn read(bytes: &[u8]) -> Self;

    /// The value of an address that has two rows.
    fn combine(self, newer: Self) -> Self;
}

macro_rules! summed_values {
    ($($number:ty),*) => {$(
        impl Value for $number {
            const BYTES: usize = size_of::<Self>();

            #[inline]
            fn write(self, to: &mut Vec<u8>) {
                to.extend_from_slice(&self.to_le_bytes());
            }

            #[inline]
            fn read(bytes: &[u8]) -> Self {
                bytes.try_into().map_or(0, Self::from_le_bytes)
            }

            fn combine(self, newer: Self) -> Self {
                self.saturating_add(newer)
            }
        }
    )*};
}

summed_values!(u16, u64, i64);

/// For a set of addresses.
impl Value for () {
    const BYTES: usize = 0;

    fn write(self, _: &mut Vec<u8>) {}

    fn read(_: &[u8]) -> Self {}

    fn combine(self, (): Self) -> Self {}
}

/// Rows in the order of their addresses, with no address twice. Clones share its pages.
#[derive(Clone)]
pub struct SortedList<V> {
    /// Each page, with its last address.
    pages: Vec<Arc<(Address, Page)>>,
    rows: usize,
    value: PhantomData<V>,
}

impl<V: Value> SortedList<V> {
    pub fn is_empty(&self) -> bool {
        self.rows == 0
    }

    /// The last address and the number of rows of each page.
    pub fn pages(&self) -> impl Iterator<Item = (Address, usize)> {
        self.pages.iter().map(|page| (page.0, page.1.length() / (ADDRESS_BYTES + V::BYTES)))
    }

    /// The pages that have rows from `first` on.
    pub fn pages_from(&self, first: Address) -> impl Iterator<Item = ListPage<V>> {
        let pages = &self.pages[self.pages.partition_point(|page| page.0 < first)..];
        pages.iter().map(|page| ListPage(page.clone(), PhantomData))
    }

    /// The rows from `first` on.
    pub fn rows_from(&self, first: Address) -> io::Result<Cursor<V>> {
        let pages = &self.pages[self.pages.partition_point(|page| page.0 < first)..];
        let mut cursor = Cursor::over([Self { pages: pages.to_vec(), ..*self }]);
        cursor.skip_to(first)?;
        Ok(cursor)
    }
}

/// One page of a list, for readers that share it.
#[derive(Clone)]
pub struct ListPage<V>(Arc<(Address, Page)>, PhantomData<V>);

impl<V: Value> ListPage<V> {
    pub fn last(&self) -> Address {
        self.0.0
    }

    pub fn is_spilled(&self) -> bool {
        self.0.1.is_spilled()
    }

    /// Blocks if the page is spilled.
    pub fn read(&self) -> io::Result<PageRows<V>> {
        Ok(PageRows(self.0.1.read()?, PhantomData))
    }
}

/// A page that has been read. Clones share it.
#[derive(Clone)]
pub struct PageRows<V>(Arc<[u8]>, PhantomData<V>);

impl<V: Value> PageRows<V> {
    /// The rows from `first` on.
    pub fn starting_at(&self, first: Address) -> impl Iterator<Item = (Address, V)> {
        let rows = self.0.chunks_exact(ADDRESS_BYTES + V::BYTES).filter_map(<[u8]>::split_first_chunk);
        rows.skip_while(move |row| Address(*row.0) < first).map(|(address, value)| (Address(*address), V::read(value)))
    }
}

/// Makes a list of rows that come in order.
pub struct ListWriter<V> {
    workspace: Workspace,
    list: SortedList<V>,
    page: Vec<u8>,
    page_bytes: usize,
    last: Address,
    _metered: Metered,
}

impl<V: Value> ListWriter<V> {
    pub fn new(workspace: &Workspace) -> Self {
        let row_bytes = ADDRESS_BYTES + V::BYTES;
        let page_bytes = workspace.buffer_items(PAGE_FRACTION, row_bytes) * row_bytes;
        let (list, _metered) =
            (SortedList { pages: Vec::new(), rows: 0, value: PhantomData }, workspace.meter(page_bytes));
        Self { workspace: workspace.clone(), list, page: Vec::new(), page_bytes, last: Address([0; 32]), _metered }
    }

    #[inline]
    pub fn push(&mut self, address: Address, value: V) -> io::Result<()> {
        assert!(self.list.is_empty() || self.last < address, "a list's rows come in order");
        self.page.extend_from_slice(&address.0);
        value.write(&mut self.page);
        (self.last, self.list.rows) = (address, self.list.rows + 1);
        if self.page.len() == self.page_bytes {
            let full = std::mem::replace(&mut self.page, Vec::with_capacity(self.page_bytes));
            self.list.pages.push(Arc::new((self.last, self.workspace.keep(full)?)));
        }
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<SortedList<V>> {
        if !self.page.is_empty() {
            self.list.pages.push(Arc::new((self.last, self.workspace.keep(self.page)?)));
        }
        Ok(self.list)
    }
}

/// Reads several lists as one, with a page of each in memory. It lets go of the pages that it has passed.
pub struct Cursor<V> {
    /// The oldest first.
    sources: Vec<Source>,
    value: PhantomData<V>,
}

struct Source {
    pages: std::vec::IntoIter<Arc<(Address, Page)>>,
    /// The page that is being read, and the offset of its next row.
    page: Arc<[u8]>,
    offset: usize,
    metered: Option<Metered>,
}

impl Source {
    #[inline]
    fn address(&self) -> Option<Address> {
        self.page.get(self.offset..)?.first_chunk().copied().map(Address)
    }

    /// Moves to the next page that has a row from `first` on, without reading those in between. False at the end.
    #[cold]
    fn turn_page(&mut self, first: Address) -> io::Result<bool> {
        (self.page, self.offset, self.metered) = Default::default();
        let Some(next) = self.pages.find(|page| page.0 >= first) else { return Ok(false) };
        (self.page, self.metered) = (next.1.read()?, Some(next.1.workspace.meter(next.1.length)));
        Ok(true)
    }
}

impl<V: Value> Cursor<V> {
    const ROW_BYTES: usize = ADDRESS_BYTES + V::BYTES;

    fn over(lists: impl IntoIterator<Item = SortedList<V>>) -> Self {
        let source = |list: SortedList<V>| Source {
            pages: list.pages.into_iter(),
            page: Arc::default(),
            offset: 0,
            metered: None,
        };
        Self { sources: lists.into_iter().map(source).collect(), value: PhantomData }
    }

    /// Leaves each source at its first row that is not below `first`, and drops those that have none.
    #[inline]
    fn skip_to(&mut self, first: Address) -> io::Result<()> {
        let mut index = 0;
        while let Some(source) = self.sources.get_mut(index) {
            match source.address() {
                Some(address) if address < first => source.offset += Self::ROW_BYTES,
                Some(_) => index += 1,
                None if source.turn_page(first)? => {}
                None => drop(self.sources.remove(index)),
            }
        }
        Ok(())
    }

    /// Takes the rows of `address` from the sources that are at it.
    #[inline]
    fn take_here(&mut self, address: Address) -> Option<V> {
        let mut combined: Option<V> = None;
        for source in self.sources.iter_mut().filter(|source| source.address() == Some(address)) {
            let value = V::read(&source.page[source.offset + ADDRESS_BYTES..][..V::BYTES]);
            combined = Some(combined.map_or(value, |older| older.combine(value)));
            source.offset += Self::ROW_BYTES;
        }
        combined
    }

    /// Takes the value of `address`, and skips the rows before it. Addresses must be asked for in rising order.
    #[inline]
    pub fn take(&mut self, address: Address) -> io::Result<Option<V>> {
        self.skip_to(address)?;
        Ok(self.take_here(address))
    }

    /// The address of the next row.
    #[inline]
    pub fn peek(&mut self) -> io::Result<Option<Address>> {
        if self.sources.iter().any(|source| source.offset == source.page.len()) {
            self.skip_to(Address([0; 32]))?;
        }
        Ok(self.sources.iter().filter_map(Source::address).min())
    }

    #[inline]
    pub fn next_row(&mut self) -> io::Result<Option<(Address, V)>> {
        Ok(self.peek()?.and_then(|address| Some((address, self.take_here(address)?))))
    }

    pub fn into_list(mut self, workspace: &Workspace) -> io::Result<SortedList<V>> {
        let mut writer = ListWriter::new(workspace);
        while let Some((address, value)) = self.next_row()? {
            writer.push(address, value)?;
        }
        writer.finish()
    }
}

/// Sorts rows that are added in any order.
///
/// The rows are kept as a stack of sorted lists. The newest few lists are merged once together they have `MERGE_AT`
/// times the rows of the longest. So there are few lists, and fewer than `MERGE_AT` rows for each distinct address,
/// however often it was added.
pub struct Sorter<V> {
    workspace: Workspace,
    /// The oldest first.
    lists: Vec<SortedList<V>>,
    unsorted: Vec<(Address, V)>,
    max_unsorted: usize,
    metered: Metered,
}

impl<V: Value> Clone for Sorter<V> {
    fn clone(&self) -> Self {
        let mut clone = Self { lists: self.lists.clone(), ..Self::new(&self.workspace) };
        clone.extend(self.unsorted.iter().copied());
        clone
    }
}

impl<V: Value> Sorter<V> {
    pub fn new(workspace: &Workspace) -> Self {
        let (max_unsorted, metered) =
            (workspace.buffer_items(SORT_FRACTION, size_of::<(Address, V)>()), workspace.meter(0));
        Self { workspace: workspace.clone(), lists: Vec::new(), unsorted: Vec::new(), max_unsorted, metered }
    }

    /// Adds rows without blocking. The caller must [`Self::flush`] once the sorter [`Self::is_full`].
    #[inline]
    pub fn extend(&mut self, rows: impl IntoIterator<Item = (Address, V)>) {
        let capacity = self.unsorted.capacity();
        self.unsorted.extend(rows);
        if self.unsorted.capacity() != capacity {
            self.metered.resize(self.unsorted.capacity() * size_of::<(Address, V)>());
        }
    }

    pub fn is_full(&self) -> bool {
        self.unsorted.len() >= self.max_unsorted
    }

    /// Adds a few rows, and flushes if that is due.
    #[inline]
    pub fn add(&mut self, rows: impl IntoIterator<Item = (Address, V)>) -> io::Result<()> {
        self.extend(rows);
        if self.is_full() { self.flush() } else { Ok(()) }
    }

    /// Rows that are flushed together are combined in no particular order.
    pub fn flush(&mut self) -> io::Result<()> {
        self.unsorted.sort_unstable_by_key(|(address, _)| *address);
        let mut writer = ListWriter::new(&self.workspace);
        for rows in self.unsorted.chunk_by(|(one, _), (other, _)| one == other) {
            let (address, first) = rows[0];
            writer.push(address, rows[1..].iter().fold(first, |sum, (_, value)| sum.combine(*value)))?;
        }
        self.unsorted.clear();
        self.add_list(writer.finish()?)
    }

    /// Adds a sorted list, whose rows count as newer than all that have been flushed.
    pub fn add_list(&mut self, list: SortedList<V>) -> io::Result<()> {
        self.lists.extend((!list.is_empty()).then_some(list));
        let (mut rows, mut longest, mut merge_from) = (0, 0, None);
        for (index, list) in self.lists.iter().enumerate().rev() {
            (rows, longest) = (rows + list.rows, longest.max(list.rows));
            merge_from = (rows >= MERGE_AT * longest).then_some(index).or(merge_from);
        }
        if let Some(first) = merge_from {
            let merged = Cursor::over(self.lists.drain(first..)).into_list(&self.workspace)?;
            return self.add_list(merged);
        }
        Ok(())
    }

    /// The rows that have been flushed, or added as lists.
    pub fn flushed_rows(&self) -> Cursor<V> {
        Cursor::over(self.lists.iter().cloned())
    }

    pub fn into_rows(mut self) -> io::Result<Cursor<V>> {
        self.flush()?;
        Ok(Cursor::over(self.lists))
    }

    pub fn into_list(mut self) -> io::Result<SortedList<V>> {
        self.flush()?;
        match <[_; 1]>::try_from(self.lists) {
            Ok([only]) => Ok(only),
            Err(lists) => Cursor::over(lists).into_list(&self.workspace),
        }
    }
}
