//! Tests of backups of disks, by their holes and dirty bitmaps.

use std::{io, ops::Range};

use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use gridvault_api::{Key, Root, Serial};
use gridvault_client::{Client, Disk, DiskOptions, Extents, FullRead, PutOptions};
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
    reads: Mutex<Vec<Range<u64>>>,
}

impl Image {
    fn of(data: Vec<u8>) -> Self {
        let clusters = vec![false; data.len().div_ceil(CLUSTER)];
        Self { data, is_hole: clusters.clone(), is_dirty: clusters, bitmap: None, reads: Mutex::default() }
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
    async fn back_up(&mut self, client: &Client, key: &Key, options: DiskOptions) -> (Root, Option<FullRead>) {
        let (mut full_read, checkpoint) = (None, options.checkpoint.clone());
        self.reads.lock().clear();
        let root = client.put_disk(key, self, options, |why| full_read = Some(why)).await.unwrap().root;
        assert!(client.get_bytes(&root).await.unwrap() == self.data);
        if checkpoint.is_some() {
            self.is_dirty.fill(false);
            self.bitmap = checkpoint;
        }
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

fn checkpoint(name: impl ToString) -> DiskOptions {
    DiskOptions { checkpoint: Some(name.to_string()), ..DiskOptions::default() }
}

#[tokio::test(start_paused = true)]
async fn a_backup_by_bitmap_is_the_tree_of_a_full_read_whatever_has_changed() {
    // The largest disk takes several steps of loading.
    for bytes in [0, 100, 1000, 5001, 60_000, 300_000, 4_500_000] {
        let (client, mut image) = (Grid::default().client(), Image::of(noise("disk", bytes)));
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
            let (root, full_read) = image.back_up(&client, &ledger(), checkpoint(night)).await;
            assert!(full_read.is_none(), "{full_read:?}");
            let whole = client.put_bytes(&"whole".parse().unwrap(), image.data.clone(), PutOptions::default()).await;
            assert_eq!(root.address, whole.unwrap().root.address, "{bytes} bytes, night {night}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn holes_are_not_read_and_nor_is_what_lies_far_from_a_change() {
    let data = [noise("head", 640_000), vec![0; 640_000], vec![7; 640_000]].concat();
    let (client, mut image) = (Grid::default().client(), Image::of(data));
    image.discard(10_000, 10_000);
    image.back_up(&client, &ledger(), checkpoint("monday")).await;
    assert_eq!(image.read_bytes(), 2 * 640_000);
    // The last two shift all later cuts in their runs.
    [300_000, 700_000, 1_300_000].into_iter().for_each(|offset| image.write(offset, b"changed"));
    image.back_up(&client, &ledger(), checkpoint("tuesday")).await;
    assert!(image.read_bytes() < 30_000, "{}", image.read_bytes());
}

#[tokio::test(start_paused = true)]
async fn a_bitmap_that_misses_changes_is_found_out() {
    let (client, mut image) = (Grid::default().client(), Image::of(noise("disk", 1_000_000)));
    image.back_up(&client, &ledger(), checkpoint(0)).await;
    let misses: [fn(&mut Image); 3] = [
        |image| image.write(300_000, &noise("much", 200_000)),
        |image| image.write(999_999, b"!"),
        |image| image.discard(5000, 20),
    ];
    for (night, miss) in (1..).zip(misses) {
        miss(&mut image);
        image.is_dirty.fill(false);
        let (_, full_read) = image.back_up(&client, &ledger(), checkpoint(night)).await;
        assert!(matches!(full_read, Some(FullRead::Unmarked(_))), "night {night}: {full_read:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_is_believed_only_of_the_same_disk_token_and_size() {
    let (client, mut image) = (Grid::default().client(), Image::of(noise("disk", 100_000)));
    let [vda, vdb] = ["vm/disk-1", "vm/disk-2"].map(|key| key.parse::<Key>().unwrap());
    let (monday, _) = image.back_up(&client, &vda, checkpoint("monday")).await;
    let none = DiskOptions::default;
    assert!(matches!(image.back_up(&client, &vdb, none()).await.1, Some(FullRead::NoCheckpoint)));
    let named = DiskOptions { put: PutOptions { base: Some(vda.clone()), ..PutOptions::default() }, ..none() };
    assert!(image.back_up(&client, &vdb, named).await.1.is_none());
    let stranger = DiskOptions { token: Some(Serial(9)), ..none() };
    assert!(matches!(image.back_up(&client, &vda, stranger).await.1, Some(FullRead::NoCheckpoint)));
    // The version with the checkpoint is no longer the newest.
    assert!(image.back_up(&client, &vda, none()).await.1.is_none());
    let mut larger = Image { bitmap: image.bitmap.clone(), ..Image::of(noise("disk", 100_064)) };
    assert!(matches!(larger.back_up(&client, &vda, none()).await.1, Some(FullRead::Resized(100_000))));
    client.remove(&vda, Some(monday.version)).await.unwrap();
    assert!(matches!(image.back_up(&client, &vda, none()).await.1, Some(FullRead::NoCheckpoint)));
}

#[tokio::test(start_paused = true)]
async fn of_two_keys_with_one_checkpoint_the_content_tells_with_which_a_bitmap_began() {
    let [monday, sunday] = ["vm/mon", "vm/sun"].map(|key| key.parse::<Key>().unwrap());
    let data = [noise("head", 2_200_000), vec![7; 20_000], noise("tail", 10_000)].concat();
    // At the start, across two steps, in a run, and at the end; each right beside a write that is marked.
    for offset in [0, 2_097_151, 2_210_000, 2_229_997] {
        for is_one_disk in [false, true] {
            let (client, mut image) = (Grid::default().client(), Image::of(data.clone()));
            image.back_up(&client, &monday, checkpoint("night")).await;
            let mut clone = Image::of(data.clone());
            let other = if is_one_disk { &mut image } else { &mut clone };
            other.write(offset, b"new");
            other.bitmap = None;
            other.back_up(&client, &sunday, checkpoint("night")).await;
            image.write(offset.checked_sub(CLUSTER).unwrap_or(CLUSTER), b"!");
            let (_, full_read) = image.back_up(&client, &monday, DiskOptions::default()).await;
            match is_one_disk {
                true => assert!(matches!(full_read, Some(FullRead::Rival(_))), "{offset}: {full_read:?}"),
                false => assert!(full_read.is_none(), "{offset}: {full_read:?}"),
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn other_disks_of_any_size_may_share_a_checkpoint() {
    let (client, mut image) = (Grid::default().client(), Image::of(noise("disk", 100_000)));
    image.back_up(&client, &ledger(), checkpoint("night")).await;
    for bytes in [0, 10, 50_000, 100_000, 3_000_000] {
        let similar = image.data.iter().copied().cycle().take(bytes).collect();
        for (name, data) in [("other", noise("other", bytes)), ("similar", similar)] {
            let key = format!("{name}-{bytes}").parse().unwrap();
            Image::of(data).back_up(&client, &key, checkpoint("night")).await;
        }
    }
    image.write(70_000, b"changed");
    let (_, full_read) = image.back_up(&client, &ledger(), DiskOptions::default()).await;
    assert!(full_read.is_none() && image.read_bytes() < 10_000, "{full_read:?}, {}", image.read_bytes());
}

#[tokio::test(start_paused = true)]
async fn r10_a_lost_leaf_leads_to_a_full_read_that_heals_the_older_version_too() {
    for is_grouped in [false, true] {
        let (grid, mut image) = (Grid::default(), Image::of(noise("disk", 300_000)));
        grid.state().is_grouped = is_grouped;
        let client = grid.client();
        let (monday, _) = image.back_up(&client, &ledger(), checkpoint("monday")).await;
        grid.state().suspects_a_loss = true;
        assert!(
            image.back_up(&client, &ledger(), checkpoint("tuesday")).await.1.is_none(),
            "nothing of its own is lost"
        );

        let lost = grid.state().leaves().nth(77).unwrap();
        grid.state().blocks.remove(&lost);
        let (_, full_read) = image.back_up(&client, &ledger(), checkpoint("wednesday")).await;
        assert!(matches!(full_read, Some(FullRead::NotWhole)), "{full_read:?}");
        assert!(client.get_bytes(&monday).await.unwrap() == image.data);
    }
}
