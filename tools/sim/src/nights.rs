//! Nightly backups, each of which builds on the one before (R21), and what can happen to that base meanwhile.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, future::join, stream};
use gridvault_api::{Key, Root};
use gridvault_block::Epoch;
use gridvault_client::Error;
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::sleep};

use crate::{
    resuming::{perhaps_stopped, resumable},
    user::{User, key},
    workload::await_epoch,
    world::Dice,
};

/// Time enough for a backup to look up in its base what it has been given so far.
const TO_BEGIN: Duration = Duration::from_millis(800);

/// The latest night of each series of backups.
#[derive(Default)]
pub struct Nights(Mutex<BTreeMap<Key, Night>>);

#[derive(Clone)]
struct Night {
    number: usize,
    content: Bytes,
    root: Root,
}

impl Nights {
    /// Backs up a changed copy of the series' last night, under the key `series`, or one with a date after it.
    pub async fn back_up(&self, user: &User, series: &Key, is_dated: bool) -> Result<(), Error> {
        let (grid, dice) = (&user.grid, &user.grid.world.dice);
        let key_of = |number: usize| match is_dated {
            true => key(&format!("{series}-2027-01-{:02}", 1 + number % 31)),
            false => series.clone(),
        };
        let last = self.0.lock().get(&key_of(0)).cloned();
        let last = match last {
            Some(last) => last,
            None => {
                let content = first_night(dice);
                perhaps_stopped(user, &key_of(0), &content).await;
                let root = user.put(&key_of(0), &content, stream::iter([Ok(content.clone())]), resumable()).await?;
                Night { number: 0, root, content }
            }
        };
        self.0.lock().entry(key_of(0)).or_insert(last.clone());

        let (number, content) = (last.number + 1, updated(dice, &edited(dice, &last.content)));
        perhaps_stopped(user, &key_of(number), &content).await;
        let meanwhile = async {
            let supernodes = || grid.map().map_or(0, |map| map.supernodes.len());
            let (supernodes_before, epoch, mut mishaps) = (supernodes(), grid.epoch(), Vec::new());
            if dice.chance(0.5) && user.client.remove(&last.root.key, Some(last.root.version)).await.is_ok() {
                mishaps.push("deleted");
                // A tree that nothing holds is killed within five epochs, which one wait is seldom long enough for.
                for ahead in 1..=dice.within(0..=6) {
                    await_epoch(user, Epoch(epoch.0 + ahead)).await;
                }
                mishaps.extend((grid.epoch().0 >= epoch.0 + 5).then_some("held through garbage collection"));
            } else {
                sleep(dice.millis(16..=6_000)).await;
            }
            mishaps.extend((supernodes() > supernodes_before).then_some("split"));
            mishaps.extend(grid.map().is_some_and(|map| map.loss_suspected).then_some("under suspicion of a loss"));
            mishaps
        };
        let (outcome, has_base, mishaps) = interrupted(user, &key_of(number), &content, meanwhile).await;
        let root = outcome?;
        if has_base {
            let placement = grid.map().map(|map| map.placement(root.domain)).unwrap_or_default();
            let keys = if is_dated { "dated keys" } else { "one key" };
            grid.world.mark(&format!("a backup on a base: {keys}, {placement:?}"));
            mishaps.iter().for_each(|mishap| grid.world.mark(&format!("a base that is {mishap} during a backup")));
        }
        if root.facts.has_deltas {
            grid.world.mark(if root.facts.seal.is_some() {
                "a sealed backup with deltas"
            } else {
                "a plain backup with deltas"
            });
            mishaps.iter().for_each(|mishap| grid.world.mark(&format!("deltas on a base that is {mishap}")));
        }
        self.0.lock().insert(key_of(0), Night { number, content, root: root.clone() });
        user.restore(&root).await
    }
}

/// Backs up `content`, and does `meanwhile` after the first half. Also says whether receipts had been derived by then.
pub async fn interrupted<T>(
    user: &User,
    key: &Key,
    content: &Bytes,
    meanwhile: impl Future<Output = T>,
) -> (Result<Root, Error>, bool, T) {
    let (first, second) = (content.slice(..content.len() / 2), content.slice(content.len() / 2..));
    let (resume, resumed) = oneshot::channel::<()>();
    let rest = stream::once(async move {
        _ = resumed.await;
        Ok(second)
    });
    let derivations = || user.grid.transcript.derivations(&user.process.name);
    let before = derivations();
    let interrupting = async {
        sleep(TO_BEGIN).await;
        let done = (derivations() > before, meanwhile.await);
        drop(resume);
        done
    };
    let backup = user.put(key, content, stream::iter([Ok(first)]).chain(rest), resumable());
    let (outcome, (has_base, done)) = join(backup, interrupting).await;
    (outcome, has_base, done)
}

/// Several times what a client reads at once, so that a backup of it is under way by its middle.
pub fn first_night(dice: &Dice) -> Bytes {
    dice.bytes(dice.within(14 << 10..=24 << 10)).into()
}

/// `content` with single bytes changed here and there, as in a database. Those leaves become deltas.
fn updated(dice: &Dice, content: &Bytes) -> Bytes {
    let (mut content, step) = (content.to_vec(), dice.scale(200..=100_000) as usize);
    content.iter_mut().skip(dice.within(0..step)).step_by(step).for_each(|byte| *byte ^= 1);
    content.into()
}

/// `content` with a few parts overwritten, inserted, deleted, moved, repeated or set to zeros.
pub fn edited(dice: &Dice, content: &Bytes) -> Bytes {
    let mut content = content.to_vec();
    for _ in 0..dice.within(0..=3) {
        let start = dice.within(0..=content.len());
        let part = start..content.len().min(start + dice.scale(1..=4 << 10) as usize);
        let (old, elsewhere) = (content[part.clone()].to_vec(), dice.within(0..=start));
        let new = match dice.within(0..6) {
            0 => dice.bytes(old.len()),
            1 => [dice.bytes(old.len()), old].concat(),
            2 => Vec::new(),
            3 => {
                content[elsewhere..part.end].rotate_right(old.len());
                continue;
            }
            4 => old.repeat(2),
            _ => vec![0; old.len()],
        };
        content.splice(part, new);
    }
    content.into()
}
