//! Tests of backups of disks, by their holes and dirty bitmaps.

use std::{io, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, ready},
};
use gridvault_api::{Key, Root, Serial};
use gridvault_client::{Client, Disk, Error, Extents, FullRead, MemoryCache, PutOptions, ReadTwice, Unchecked};
use parking_lot::Mutex;

use super::{Grid, ledger, noise};

/// The unit of holes and of the bitmap. A mean leaf is four of them.
const CLUSTER: usize = 64;

/// A disk in memory, as a hypervisor would keep it.
struct Image {
    data: Vec<u8>,
    is_hole: Vec<bool>,
    is_dirty: Vec<bool>,
    bitmap: Option<String>,
    options: PutOptions,
    reads: Mutex<Vec<Range<u64>>>,
}

impl Image {
    fn of(data: Vec<u8>) -> Self {
        let clusters = vec![false; data.len().div_ceil(CLUSTER)];
        Self {
            data,
            is_hole: clusters.clone(),
            is_dirty: clusters,
            bitmap: None,
            options: PutOptions::default(),
            reads: Mutex::default(),
        }
    }

    fn write(&mut self, offset: usize, data: &[u8]) {
        let end = self.data.len().min(offset + data.len());
        self.data[offset..end].copy_from_slice(&data[..end - offset]);
        self.is_hole[offset / CLUSTER..end.div_ceil(CLUSTER)].fill(false);
        self.is_dirty[offset / CLUSTER..end.div_ceil(CLUSTER)].fill(true);
    }

    fn discard(&mut self, cluster: usize, count: usize) {
        self.write(cluster * CLUSTER, &vec![0; count * CLUSTER]);
        self.is_hole.iter_mut().skip(cluster).take(count).for_each(|it| *it = true);
    }

    fn read_bytes(&self) -> u64 {
        self.reads.lock().iter().map(|read| read.end - read.start).sum()
    }

    /// Backs the disk up with its bitmap, starts a new one, and checks the restore.
    async fn back_up(&mut self, client: &Client, key: &Key) -> (Root, Option<FullRead>) {
        self.back_up_on(client, key, key, None).await
    }

    async fn back_up_on(
        &mut self,
        client: &Client,
        key: &Key,
        base: &Key,
        token: Option<Serial>,
    ) -> (Root, Option<FullRead>) {
        let bitmaps = client.name_bitmaps("test-".into(), base, token).await.unwrap();
        let (mut full_read, new) = (None, bitmaps.new_name());
        self.reads.lock().clear();
        let options = PutOptions { progress: Arc::default(), ..self.options.clone() };
        let putting = client.put_changes(key, self, bitmaps, options, |why| full_read = Some(why));
        let root = putting.await.unwrap().root;
        assert!(client.get_bytes(&root).await.unwrap() == self.data);
        self.is_dirty.fill(false);
        self.bitmap = Some(new);
        (root, full_read)
    }
}

impl Disk for Image {
    fn bytes(&self) -> u64 {
        self.data.len() as u64
    }

    fn bitmap(&self) -> Option<&str> {
        self.bitmap.as_deref()
    }

    fn extents(&self, range: Range<u64>) -> BoxFuture<'_, io::Result<Extents>> {
        let starts = range.clone().step_by(CLUSTER);
        let set = |flags: &[bool]| {
            let starts = starts.clone().filter(|start| flags[*start as usize / CLUSTER]);
            starts.map(|start| start..range.end.min(start + CLUSTER as u64)).collect()
        };
        Box::pin(ready(Ok(Extents { holes: set(&self.is_hole), dirty: set(&self.is_dirty) })))
    }

    fn read(&self, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>> {
        self.reads.lock().push(range.clone());
        Box::pin(ready(Ok(Bytes::copy_from_slice(&self.data[range.start as usize..range.end as usize]))))
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_by_bitmap_is_the_tree_of_a_full_read_whatever_has_changed() {
    // The largest disk takes several steps of loading.
    let plain = [0, 100, 1000, 5001, 60_000, 300_000, 4_500_000].map(|bytes| (bytes, None));
    for (bytes, sealing) in
        plain.into_iter().chain([100, 300_000].map(|bytes| (bytes, Some(crate::secrets::sealing(1)))))
    {
        let (client, mut image) = (Grid::default().client().with_sealing(sealing), Image::of(noise("disk", bytes)));
        for night in 0..if bytes < 1_000_000 { 30 } else { 4 } {
            let changes = if bytes == 0 { 0 } else { night % 5 + bytes / 30_000 };
            for dice in noise(&format!("{bytes} {night}"), 6 * changes).as_chunks::<6>().0 {
                let offset = u32::from_le_bytes([dice[0], dice[1], dice[2], 0]) as usize % bytes;
                let length = (1 + usize::from(dice[3])) << (dice[4] % 7);
                match dice[5] % 5 {
                    0 => image.discard(offset / CLUSTER, length.div_ceil(CLUSTER)),
                    1 => image.write(offset, &vec![dice[3] % 2; length]),
                    2 => image.write(offset, &noise("period", 70).repeat(length.div_ceil(70))),
                    _ => image.write(offset, &noise(&format!("{dice:?}"), length / 8 + 1)),
                }
            }
            let (root, full_read) = image.back_up(&client, &ledger()).await;
            assert_eq!(full_read.is_none(), night > 0, "{full_read:?}");
            let whole = client.put_bytes(&"whole".parse().unwrap(), image.data.clone(), PutOptions::default()).await;
            assert_eq!(root.address, whole.unwrap().root.address, "{bytes} bytes, night {night}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_leaf_that_a_bitmap_has_skipped_for_nights_still_gets_a_delta() {
    for sealing in [None, Some(crate::secrets::sealing(1))] {
        let (grid, mut image) = (Grid::default(), Image::of(noise("disk", 300_000)));
        let client = grid.client().with_sealing(sealing);
        let deltas = || grid.state().blocks.values().filter(|(_, subtree)| subtree.height.depth() > 0).count();
        image.options.cache = Some(Arc::new(MemoryCache::default()));
        for night in 0..6 {
            assert_eq!(image.back_up(&client, &ledger()).await.1.is_none(), night > 0);
            // The first few changes of a series are stored whole.
            assert!(deltas() + 5 >= 7 * night, "night {night}: {}", deltas());
            (0..10).for_each(|place| image.write(place * 30_000 + night * 4000, b"!"));
        }
        image.options.whole = true;
        let (root, full_read) = image.back_up(&client, &ledger()).await;
        assert!(!root.facts.has_deltas && matches!(full_read, Some(FullRead::HasDeltas)));
    }
}

#[tokio::test(start_paused = true)]
async fn holes_are_not_read_and_nor_is_what_lies_far_from_a_change() {
    let data = [noise("head", 640_000), vec![0; 640_000], vec![7; 640_000]].concat();
    let (client, mut image) = (Grid::default().client(), Image::of(data));
    image.discard(10_000, 10_000);
    image.back_up(&client, &ledger()).await;
    assert_eq!(image.read_bytes(), 2 * 640_000);
    // The last two shift all later cuts in their runs.
    [300_000, 700_000, 1_300_000].into_iter().for_each(|offset| image.write(offset, b"changed"));
    image.back_up(&client, &ledger()).await;
    assert!(image.read_bytes() < 30_000, "{}", image.read_bytes());
}

#[tokio::test(start_paused = true)]
async fn short_holes_add_no_reads() {
    let mut reads = Vec::new();
    for has_holes in [false, true] {
        let (client, mut image) = (Grid::default().client(), Image::of(noise("disk", 640_000)));
        (0..5000).filter(|_| has_holes).for_each(|pair| image.discard(2 * pair, 1));
        image.back_up(&client, &ledger()).await;
        reads.push(image.reads.lock().len());
    }
    assert!(reads[1] <= reads[0], "{reads:?}");
}

#[tokio::test(start_paused = true)]
async fn a_bitmap_that_misses_changes_is_found_out() {
    let (client, mut image) = (Grid::default().client(), Image::of(noise("disk", 1_000_000)));
    image.back_up(&client, &ledger()).await;
    let misses: [fn(&mut Image); 3] = [
        |image| image.write(300_000, &noise("much", 200_000)),
        |image| image.write(999_999, b"!"),
        |image| image.discard(5000, 20),
    ];
    for (night, miss) in (1..).zip(misses) {
        miss(&mut image);
        image.is_dirty.fill(false);
        let (_, full_read) = image.back_up(&client, &ledger()).await;
        assert!(matches!(full_read, Some(FullRead::Unmarked(_))), "night {night}: {full_read:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_bitmap_is_believed_only_of_the_newest_version_of_the_same_token_and_size() {
    let (client, mut image) = (Grid::default().client(), Image::of(noise("disk", 100_000)));
    let [vda, vdb] = ["vm/disk-1", "vm/disk-2"].map(|key| key.parse::<Key>().unwrap());
    image.back_up(&client, &vda).await;
    assert!(image.back_up_on(&client, &vdb, &vda, None).await.1.is_none());
    assert!(matches!(image.back_up(&client, &vda).await.1, Some(FullRead::NotOffered)));
    assert!(matches!(image.back_up_on(&client, &vda, &vda, Some(Serial(9))).await.1, Some(FullRead::NoCheckpoint)));
    let mut larger = Image { bitmap: image.bitmap.clone(), ..Image::of(noise("disk", 100_064)) };
    let (newest, full_read) = larger.back_up(&client, &vda).await;
    assert!(matches!(full_read, Some(FullRead::Resized(100_000))));
    client.remove(&vda, Some(newest.version)).await.unwrap();
    assert!(matches!(larger.back_up(&client, &vda).await.1, Some(FullRead::NotOffered)));
    client.put_disk(&vda, &larger, PutOptions::default()).await.unwrap();
    assert!(matches!(larger.back_up(&client, &vda).await.1, Some(FullRead::NoCheckpoint)));
}

#[tokio::test(start_paused = true)]
async fn clones_under_any_keys_restore_whatever_is_named_as_a_base_or_is_deleted() {
    let keys = ["vm/mon", "vm/sun", "vm/2030-01-10"].map(|key| key.parse::<Key>().unwrap());
    let (client, mut by_bitmap) = (Grid::default().client(), 0);
    let mut images = [(); 2].map(|()| Image::of(noise("template", 200_000)));
    for &[disk, key, base, event, high, low] in noise("story", 6 * 300).as_chunks::<6>().0 {
        let [key, base] = [key, base].map(|index| &keys[usize::from(index) % keys.len()]);
        let [image, other] = images.get_disjoint_mut([disk % 2, 1 - disk % 2].map(usize::from)).unwrap();
        // It is too small for a sample to notice.
        image.write(usize::from(u16::from_be_bytes([high, low])) * 3, &[event]);
        match event % 8 {
            0 => {
                (other.data, other.is_dirty, other.bitmap) =
                    (image.data.clone(), image.is_dirty.clone(), image.bitmap.clone())
            }
            1 => {
                // A night that fails after its bitmap has begun.
                image.bitmap = Some(client.name_bitmaps("test-".into(), base, None).await.unwrap().new_name());
                image.is_dirty.fill(false);
            }
            2 => {
                let (root, _) = image.back_up_on(&client, key, base, None).await;
                client.remove(key, Some(root.version)).await.unwrap();
            }
            _ => by_bitmap += usize::from(image.back_up_on(&client, key, base, None).await.1.is_none()),
        }
    }
    assert!(by_bitmap > 20, "{by_bitmap}");
}

#[tokio::test(start_paused = true)]
async fn every_seventh_version_compares_the_whole_disk_and_knows_which_versions_it_doubts() {
    let (client, mut image) = (Grid::default().client(), Image::of(noise("disk", 1_000_000)));
    let name = || async { client.name_bitmaps("test-".into(), &ledger(), None).await.unwrap() };
    for night in 0..=14 {
        image.write(night * 1000, b"marked");
        image.back_up(&client, &ledger()).await;
        assert_eq!(image.read_bytes() >= 1_000_000, night % 7 == 0, "night {night}: {}", image.read_bytes());
    }
    let mut versions = Vec::new();
    for _ in 0..6 {
        versions.push((ledger(), image.back_up(&client, &ledger()).await.0.version));
    }
    let (first, last) = (versions[0].clone(), versions[5].clone());
    assert_eq!(name().await.unchecked(), Some(Unchecked { count: 6, first, last }));
    image.data[500_000] ^= 1;
    assert!(matches!(image.back_up(&client, &ledger()).await.1, Some(FullRead::Unmarked(499_000..=500_000))));
    assert_eq!(name().await.unchecked(), None);
}

/// A disk that is written to as soon as its last byte has been read.
struct Restless(Mutex<Image>, Change);

type Change = fn(&mut Image);

impl Disk for Restless {
    fn bytes(&self) -> u64 {
        self.0.lock().bytes()
    }

    fn bitmap(&self) -> Option<&str> {
        None
    }

    fn extents(&self, range: Range<u64>) -> BoxFuture<'_, io::Result<Extents>> {
        Box::pin(ready(self.0.lock().extents(range).now_or_never().unwrap()))
    }

    fn read(&self, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>> {
        let mut image = self.0.lock();
        let reading = image.read(range.clone());
        if range.end == image.bytes() {
            self.1(&mut image);
        }
        reading
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_is_read_twice_is_stored_only_if_its_bytes_have_stayed_the_same() {
    let changes: [(bool, Change); 5] = [
        (true, |_| {}),
        (true, |image| image.write(200 * CLUSTER, &[0])),
        (false, |image| image.write(7, b"data")),
        (false, |image| image.write(200 * CLUSTER + 1, b"in a hole")),
        (false, |image| image.discard(1, 1)),
    ];
    for (is_steady, change) in changes {
        let (client, mut image) = (Grid::default().client(), Image::of(noise("disk", 100_000)));
        image.discard(100, 500);
        let twice = Arc::new(ReadTwice::new(Arc::new(Restless(image.into(), change))));
        let options = PutOptions { last_check: Some(twice.clone()), ..PutOptions::default() };
        let outcome = client.put_disk(&ledger(), &*twice, options).await;
        assert_eq!(matches!(outcome, Err(Error::Input(_))), !is_steady, "{outcome:?}");
        assert_eq!(client.newest_own(&ledger()).await.unwrap().is_some(), is_steady);
    }
}

#[tokio::test(start_paused = true)]
async fn r10_a_lost_leaf_leads_to_a_full_read_that_heals_the_older_version_too() {
    for is_grouped in [false, true] {
        let (grid, mut image) = (Grid::default(), Image::of(noise("disk", 300_000)));
        grid.state().is_grouped = is_grouped;
        let client = grid.client();
        let (monday, _) = image.back_up(&client, &ledger()).await;
        grid.state().suspects_a_loss = true;
        assert!(image.back_up(&client, &ledger()).await.1.is_none(), "nothing of its own is lost");

        let lost = grid.state().leaves().nth(77).unwrap();
        grid.state().blocks.remove(&lost);
        let (_, full_read) = image.back_up(&client, &ledger()).await;
        assert!(matches!(full_read, Some(FullRead::NotWhole)), "{full_read:?}");
        assert!(client.get_bytes(&monday).await.unwrap() == image.data);
    }
}
