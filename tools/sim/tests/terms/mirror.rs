//! R23: a mirror does not follow its source into a fault.

use std::{
    cell::RefCell,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join;
use gridvault_api::{AdminCommand, Amendment, DEFAULT_DOMAIN, DomainChange, Doubt, ListRequest, Role, Until, Version};
use gridvault_client::{Findings, PutOptions, SyncOptions, Synced, Wholeness};
use gridvault_sim::{ProcessFault, Site, Sites};
use tokio::time::sleep;

use crate::{
    key,
    second_grid::{numbers, sites, sync},
};

const MONTH: Duration = Duration::from_secs(30 * 24 * 3600);

async fn mirror(source: &Site, target: &Site) -> Vec<Synced> {
    source.sync_to(target, &SyncOptions { deletions: true, ..SyncOptions::default() }).await.unwrap()
}

#[test]
fn r23_a_mirror_loses_only_what_its_source_has_deleted() {
    let seeds = std::env::var("GRIDVAULT_SITES_SEEDS").map_or(6, |count| count.parse().unwrap());
    let first = std::env::var("GRIDVAULT_SITES_FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    for seed in (first..).take(seeds) {
        println!("seed {seed}");
        Sites::mirror_at_random(seed);
    }
}

#[test]
fn r23_after_a_rollback_a_mirror_keeps_what_the_source_has_lost_and_copies_what_it_has_regained() {
    sites().run(async |first, second| {
        first.back_up("monday", &first.data(100)).await;
        sync(first, second).await;
        let past = first.snapshot().await;
        first.back_up("tuesday", &first.data(100)).await;
        first.client.remove(&key("monday"), None).await.unwrap();
        assert!(matches!(mirror(first, second).await[..], [Synced::Copied(_), Synced::Deleted(_)]));
        first.roll_back(past).await;
        assert!(matches!(mirror(first, second).await[..], [Synced::Copied(_), Synced::Lacking(_)]));

        sync(second, first).await;
        assert!(mirror(first, second).await.is_empty());
        first.delete(&first.versions().await[1]).await;
        assert!(matches!(mirror(first, second).await[..], [Synced::Deleted(_)]));
    });
}

#[test]
fn r23_no_deletion_follows_if_a_version_expires_while_it_is_copied() {
    sites().run(async |first, second| {
        first.back_up("1", &first.data(100)).await;
        sync(first, second).await;
        first.back_up("2", &first.data(3 << 20)).await;
        first.client.remove(&key("1"), None).await.unwrap();
        second.congest(500);
        let overtake = async {
            while second.unfinished().await.is_empty() {}
            first.back_up("3", &first.data(100)).await;
            first.client.remove(&key("2"), None).await.unwrap();
            first.collect().await;
        };
        let (reports, ()) = join(mirror(first, second), overtake).await;
        assert!(reports.is_empty(), "{reports:?}");
        assert!(matches!(mirror(first, second).await[..], [Synced::Copied(_), Synced::Deleted(_)]));
    });
}

/// Each backup has a key that sorts before that of the one which it replaces, and comes just as a listing has passed its place.
#[test]
fn r23_a_mirror_keeps_a_series_whose_every_listing_is_overtaken() {
    const LAST: u8 = b'y';
    let night = |letter: u8| key(&format!("night-{}", char::from(letter)));
    let nights = async |site: &Site| site.versions().await.iter().filter(|it| !it.key.as_str().ends_with('-')).count();
    sites().run(async |first, second| {
        let copied = first.add_version("night-z").await;
        sync(first, second).await;
        first.add_version(night(LAST).as_str()).await;
        first.delete(&copied).await;
        for letter in b'k'..LAST {
            first.add_version(&format!("{}-", night(letter))).await;
        }
        let (writer, newest) = (first.client_as(Role::Write), Arc::new(AtomicU8::new(LAST)));
        let reader = first.slow_lister(move |page| {
            let old = newest.load(Relaxed);
            let has_passed = page.roots.iter().any(|root| root.key.as_str() == format!("{}-", night(old - 1)));
            newest.fetch_sub(has_passed.into(), Relaxed);
            let writer = writer.clone();
            Box::pin(async move {
                if has_passed {
                    writer.put_bytes(&night(old - 1), vec![old], PutOptions::default()).await.unwrap();
                    writer.remove(&night(old), None).await.unwrap();
                }
            })
        });
        let (options, reports) = (SyncOptions { deletions: true, ..SyncOptions::default() }, RefCell::new(Vec::new()));
        reader.sync_to(&second.client, &options, &|synced| reports.borrow_mut().push(synced)).await.unwrap();
        assert_eq!((nights(first).await, nights(second).await), (1, 1));
        assert!(matches!(reports.borrow().last(), Some(Synced::Overtaken(copy)) if copy.id == copied.id));
        assert!(matches!(mirror(first, second).await[..], [Synced::Copied(_), Synced::Deleted(_)]));
    });
}

#[test]
fn r23_a_mirror_lifts_only_the_holds_that_it_has_copied() {
    sites().run(async |first, second| {
        let hold = async |site: &Site, name: &str, until_ms: u64| {
            let amend = Amendment::hold(&site.client.look_up(&key(name), None).await.unwrap(), until_ms);
            site.client.change(&key(name), amend).await.unwrap();
        };
        for name in ["both", "source", "target"] {
            first.back_up(name, &first.data(100)).await;
        }
        sync(first, second).await;
        join(hold(first, "both", u64::MAX), hold(first, "source", u64::MAX)).await;
        sync(first, second).await;
        join(hold(second, "both", u64::MAX), hold(second, "target", u64::MAX)).await;
        join(hold(first, "both", 0), hold(first, "source", 0)).await;
        mirror(first, second).await;
        assert_eq!(Vec::from_iter(second.versions().await.iter().map(|it| it.held_until_ms)), [u64::MAX, 0, u64::MAX]);
    });
}

#[test]
fn a_sync_back_returns_a_lock_unless_the_second_grid_gives_it_to_every_version() {
    sites().run(async |first, second| {
        let lock_for = async |length| {
            let changes = vec![DomainChange::LockFor(length)];
            second.carry_out(AdminCommand::SetDomain { domain: DEFAULT_DOMAIN.into(), number: None, changes }).await;
        };
        lock_for(Some(MONTH)).await;
        first.back_up("db", &first.data(100)).await;
        sync(first, second).await;
        lock_for(None).await;
        assert!(sync(second, first).await.is_empty());

        let locked = second.client.lock(&key("db"), Version(1), Until::After(2 * MONTH)).await.unwrap();
        assert!(matches!(sync(second, first).await[..], [Synced::Failed(..)]), "a copy token may not lock an original");
        mirror(second, first).await;
        assert_eq!(first.versions().await[0].locked_until_ms, locked.locked_until_ms);
    });
}

#[test]
fn the_targets_policy_judges_all_days_and_no_copy_that_is_about_to_go() {
    sites().run(async |first, second| {
        second.keep_last("db", 1).await;
        for _ in 0..3 {
            first.back_up("db", &first.data(100)).await;
            join(first.outlast_probation(), second.outlast_probation()).await;
        }
        for _ in 0..2 {
            mirror(first, second).await;
            assert_eq!(numbers(&second.versions().await), [3]);
        }
        join(first.outlast_probation(), second.outlast_probation()).await;
        first.client.remove(&key("db"), Some(Version(3))).await.unwrap();
        assert!(matches!(mirror(first, second).await[..], [Synced::Copied(_), Synced::Deleted(_)]));
        assert_eq!(second.restore("db").await.unwrap(), first.restore("db").await.unwrap());
    });
}

#[test]
fn r23_a_mirror_keeps_the_last_copy_of_a_series_whose_others_its_policy_has_deleted() {
    sites().run(async |first, second| {
        second.keep_last("nightly/", 1).await;
        for name in ["nightly/1", "nightly/2"] {
            first.add_version(name).await;
            sync(first, second).await;
            join(first.outlast_probation(), second.outlast_probation()).await;
        }
        assert_eq!(second.versions().await.len(), 1);
        first.client.remove(&key("nightly/2"), None).await.unwrap();
        assert!(matches!(mirror(first, second).await[..], [Synced::Last(_)]));
        let again = SyncOptions { deletions: true, again: true, ..SyncOptions::default() };
        assert!(matches!(first.sync_to(second, &again).await.unwrap()[..], [Synced::Copied(_), Synced::Deleted(_)]));
    });
}

#[test]
fn a_sync_back_returns_the_version_before_one_that_has_lost_blocks_whatever_the_policy() {
    sites().run(async |first, second| {
        let whole = first.back_up("db", &first.data(100)).await;
        sync(first, second).await;
        first.back_up("db", &first.data(20_000)).await;
        first.keep_last("db", 1).await;
        first.collect().await;
        let lost = &first.peers().await[..4];
        first.strike(lost, ProcessFault::PowerOff);
        for node in lost {
            sleep(Duration::from_secs(5)).await;
            first.client.execute(AdminCommand::Forget { node: node.clone(), accept_data_loss: true }).await.unwrap();
        }
        assert!(first.restore("db").await.is_err());
        assert!(matches!(&sync(second, first).await[..], [Synced::Copied(copy)] if copy.id == whole.id));
    });
}

#[test]
fn a_sync_does_not_wait_for_the_names_of_domains_while_their_supernode_is_down() {
    sites().run(async |first, _| {
        assert!(first.client.domains_unless_down().await.unwrap().is_some());
        first.strike(&first.peers().await[..7], ProcessFault::PowerOff);
        assert!(first.client.domains_unless_down().await.unwrap().is_none());
    });
}

#[test]
fn r23_a_backup_that_follows_a_rollback_is_the_newest_copy_despite_its_number() {
    sites().run(async |first, second| {
        let past = first.snapshot().await;
        join(first.add_version("db"), first.add_version("db")).await;
        sync(first, second).await;
        first.roll_back(past).await;
        let newest = first.add_version("db").await;
        sync(first, second).await;
        assert_eq!(second.client.look_up(&key("db"), None).await.unwrap().id, newest.id);
    });
}

#[test]
fn a_sync_overwrites_the_annotation_neither_of_an_own_hold_nor_of_a_returned_version() {
    sites().run(async |first, second| {
        let annotate = async |site: &Site, note: &'static str, until_ms: u64| {
            let amend = Amendment { annotation: note.into(), ..Amendment::hold(&site.versions().await[0], until_ms) };
            site.client.change(&key("db"), amend).await.unwrap();
        };
        let original = first.add_version("db").await;
        sync(first, second).await;
        first.delete(&original).await;
        sync(second, first).await;
        annotate(first, "tagged", 0).await;
        sync(second, first).await;
        assert_eq!(first.versions().await[0].annotation, "tagged");

        join(annotate(first, "legal", u64::MAX), annotate(second, "legal, and governed", u64::MAX)).await;
        sync(first, second).await;
        assert_eq!(second.versions().await[0].annotation, "legal, and governed");
    });
}

#[test]
fn r23_a_mirror_keeps_the_last_copy_of_dated_keys_that_no_policy_joins() {
    sites().run(async |first, second| {
        let (older, _) = join(first.add_version("dump-2027-01-01.sql"), first.add_version("dump-2027-01-02.sql")).await;
        sync(first, second).await;
        join(first.delete(&older), second.delete(&second.versions().await[1])).await;
        assert!(matches!(mirror(first, second).await[..], [Synced::Last(_)]));
    });
}

#[test]
fn r23_a_mirror_keeps_the_last_copy_of_numbered_keys_that_no_policy_joins() {
    sites().run(async |first, second| {
        let (older, _) = join(first.add_version("dump-1.sql"), first.add_version("dump-2.sql")).await;
        sync(first, second).await;
        join(first.delete(&older), second.delete(&second.versions().await[1])).await;
        assert!(matches!(mirror(first, second).await[..], [Synced::Last(_)]));
        let again = SyncOptions { deletions: true, again: true, ..SyncOptions::default() };
        assert!(matches!(first.sync_to(second, &again).await.unwrap()[..], [Synced::Copied(_), Synced::Deleted(_)]));
    });
}

#[test]
fn r23_a_mirror_keeps_its_last_copy_if_it_has_removed_an_heir_of_another_day_and_name() {
    sites().run(async |first, second| {
        let older = first.add_version("full").await;
        first.skip_to_tomorrow();
        second.skip_to_tomorrow();
        first.add_version("weekly").await;
        sync(first, second).await;
        join(first.delete(&older), second.delete(&second.versions().await[1])).await;
        assert!(matches!(mirror(first, second).await[..], [Synced::Last(_)]));
    });
}

#[test]
fn r23_a_mirror_keeps_the_last_object_of_a_bucket_in_which_it_has_removed_another() {
    sites().run(async |first, second| {
        let mut objects = Vec::new();
        for name in ["dumps/1", "dumps/2", "other/1"] {
            let receipt = first.client.store(&key(name), futures::stream::iter([Ok(first.data(100))])).await.unwrap();
            let facts = gridvault_api::Facts::of(gridvault_api::Kind::Object);
            let object = gridvault_api::Retention { facts, ..gridvault_api::Retention::of(receipt) };
            objects.push(first.client.change(&key(name), object).await.unwrap().unwrap());
        }
        sync(first, second).await;
        second.delete(&second.client.look_up(&key("dumps/2"), None).await.unwrap()).await;
        join(first.delete(&objects[0]), first.delete(&objects[2])).await;
        let reports = mirror(first, second).await;
        assert!(
            matches!(&reports[..], [Synced::Last(kept), Synced::Deleted(_)] if kept.id == objects[0].id),
            "{reports:?}"
        );
    });
}

#[test]
fn a_check_of_trees_goes_round_gateways_that_are_down() {
    sites().run(async |first, _| {
        let root = first.add_version("db").await;
        first.strike(&first.peers().await[..3], ProcessFault::PowerOff);
        sleep(Duration::from_secs(60)).await;
        for _ in 0..40 {
            assert_eq!(first.client_as(Role::Read).check_trees(&[&root]).await, [Wholeness::Whole]);
        }
    });
}

#[test]
fn r23_a_follower_keeps_the_last_copy_of_a_key_whose_other_version_it_does_not_return() {
    sites().run(async |first, second| {
        let monday = first.add_version("db").await;
        sync(first, second).await;
        let tuesday = second.add_version("db").await;
        sync(second, first).await;
        join(first.delete(&monday), second.delete(&tuesday)).await;
        let following = SyncOptions { deletions: true, returns: false, ..SyncOptions::default() };
        assert!(matches!(first.sync_to(second, &following).await.unwrap()[..], [Synced::Last(_)]));
        first.delete(&first.versions().await[0]).await;
        first.sync_to(second, &following).await.unwrap();
        assert_eq!(second.versions().await, []);
    });
}

#[test]
fn r23_a_mirror_gives_up_no_copy_for_a_worse_one_while_the_source_has_one_as_good() {
    sites().run(async |first, second| {
        for doubt in [Doubt::KeptChanging, Doubt::KeptChanging, Doubt::MountMissing] {
            let options = PutOptions { findings: Findings::of_doubt(doubt), ..PutOptions::default() };
            first.client.put_bytes(&key("db"), first.data(100), options).await.unwrap();
        }
        sync(first, second).await;
        join(first.delete(&first.versions().await[0]), second.delete(&second.versions().await[1])).await;
        assert!(matches!(mirror(first, second).await[..], [Synced::Last(_)]));
    });
}

#[test]
fn r23_copies_keep_their_order_though_the_clocks_were_set_back() {
    sites().run(async |first, second| {
        first.set_clocks_ahead(3_600_000);
        let monday = first.add_version("db").await;
        first.set_clocks_ahead(0);
        let tuesday = first.add_version("db").await;
        assert!(tuesday.time_ms < monday.time_ms);
        sync(first, second).await;
        second.delete(&second.versions().await[0]).await;
        first.sync_to(second, &SyncOptions { again: true, ..SyncOptions::default() }).await.unwrap();
        assert_eq!(second.client.look_up(&key("db"), None).await.unwrap().id, tuesday.id);

        // By the time of the sync back, Monday's date is no longer in the future, and only its target has that version.
        second.delete(second.versions().await.iter().find(|it| it.id == monday.id).unwrap()).await;
        sleep(Duration::from_secs(60)).await;
        let wednesday = second.add_version("db").await;
        [first, second].into_iter().for_each(Site::skip_to_tomorrow);
        sync(second, first).await;
        assert_eq!(first.client.look_up(&key("db"), None).await.unwrap().id, wednesday.id);
    });
}

#[test]
fn r23_a_copy_finds_its_place_among_late_copies_whose_dates_contradict_their_order() {
    sites().run(async |first, second| {
        first.set_clocks_ahead(3_600_000);
        let mut originals = vec![first.add_version("db").await.id];
        first.set_clocks_ahead(0);
        for _ in 0..4 {
            originals.push(first.add_version("db").await.id);
        }
        [first, second].into_iter().for_each(Site::skip_to_tomorrow);
        sync(first, second).await;
        for late in [0..4, 1..2, 2..3, 1..3, 0..1] {
            for copy in second.versions().await.iter().filter(|it| originals[late.clone()].contains(&it.id)) {
                second.delete(copy).await;
            }
            first.sync_to(second, &SyncOptions { again: true, ..SyncOptions::default() }).await.unwrap();
            let mut copies = second.versions().await;
            copies.sort_by_key(|copy| copy.order());
            assert_eq!(Vec::from_iter(copies.iter().map(|copy| copy.id)), originals, "after {late:?}");
        }
    });
}

#[test]
fn a_listing_of_one_key_brings_no_longer_keys_along() {
    sites().run(async |first, _| {
        let (root, _) = join(first.add_version("db1"), first.add_version("db10")).await;
        let request = ListRequest { prefix: "db1".into(), for_one_key: true, ..ListRequest::default() };
        assert_eq!(first.client.list_page(&request).await.unwrap().roots, [root]);
    });
}
