//! R23: copies on a second grid.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use gridvault_api::{
    self as api, AdminCommand, Completeness, Deletion, DomainChange, Facts, Origin, Retention, Role, Root, Until,
    Version, VersionId,
};
use gridvault_client::{Error, PutOptions, SyncOptions, Synced, Wholeness};
use gridvault_sim::{ProcessFault, Shape, Site, Sites};
use tokio::time::sleep;

use crate::key;

pub fn sites() -> Sites {
    let mut shape = Shape { leaf_bytes: 4096, window_bytes: 64 << 10, ..Shape::default() };
    shape.settings.container_bytes = 1 << 20;
    Sites::new(7, shape)
}

pub async fn sync(source: &Site, target: &Site) -> Vec<Synced> {
    source.sync_to(target, &SyncOptions::default()).await.unwrap()
}

async fn set(site: &Site, change: DomainChange) {
    site.carry_out(AdminCommand::SetDomain { domain: api::DEFAULT_DOMAIN.into(), number: None, changes: vec![change] })
        .await;
    sleep(Duration::from_secs(10)).await;
}

pub fn numbers(roots: &[Root]) -> Vec<u64> {
    roots.iter().map(|root| root.version.0).collect()
}

/// Writes a root with these facts, as a client with this role.
async fn retain(site: &Site, role: Role, facts: Facts) -> Result<Root, Error> {
    let client = site.client_as(role);
    let receipt = client.store(&key("db"), futures::stream::iter([Ok(site.data(100))])).await?;
    let retain = Retention { facts, ..Retention::of(receipt) };
    client.change(&key("db"), retain).await.map(Option::unwrap)
}

fn is_denied<T>(outcome: Result<T, Error>) -> bool {
    matches!(outcome, Err(Error::Refused(api::Error::Denied(_))))
}

#[test]
fn r23_two_grids_with_faults_end_up_with_the_same_versions() {
    let seeds = std::env::var("GRIDVAULT_SITES_SEEDS").map_or(4, |count| count.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        Sites::run_at_random(seed);
    }
}

#[test]
fn r23_clients_that_partitions_send_to_both_sites_at_once_lose_nothing() {
    let seeds = std::env::var("GRIDVAULT_SITES_SEEDS").map_or(4, |count| count.parse().unwrap());
    let run = |seed| {
        println!("seed {seed}");
        Sites::fail_over_at_random(seed)
    };
    let at_both_at_once: usize = (0..seeds).map(run).sum();
    println!("{at_both_at_once} backups were stored just after one at the other site");
    assert!(at_both_at_once > 0);
}

#[test]
fn r23_an_old_version_that_is_copied_late_is_not_the_newest_and_goes_with_the_others() {
    sites().run(async |first, second| {
        let (monday, tuesday, wednesday) = (first.data(100), first.data(100), first.data(100));
        first.back_up("db", &monday).await;
        second.back_up("db", &tuesday).await;
        sync(first, second).await;
        assert_eq!(numbers(&second.versions().await), [1, 2]);
        assert_eq!(second.restore("db").await.unwrap(), tuesday);
        assert_eq!(numbers(&second.client_as(Role::Read).list_all("", false).await.unwrap()), [1]);

        second.client.remove(&key("db"), None).await.unwrap();
        assert_eq!(second.versions().await, []);
        assert!(sync(first, second).await.is_empty(), "what has been deleted is not copied again");
        first.back_up("db", &wednesday).await;
        sync(first, second).await;
        first.sync_to(second, &SyncOptions { again: true, ..SyncOptions::default() }).await.unwrap();
        assert_eq!(numbers(&second.versions().await), [3, 4]);
        assert_eq!(second.restore("db").await.unwrap(), wednesday);

        second.client.lock(&key("db"), Version(4), Until::After(Duration::from_secs(999))).await.unwrap();
        assert!(is_denied(second.client.remove(&key("db"), None).await), "the late copy's lock holds");
    });
}

#[test]
fn r23_two_syncs_at_once_make_one_copy() {
    let sites = sites();
    sites.run(async |first, second| {
        first.back_up("db", &first.data(50_000)).await;
        join(sync(first, second), sync(first, second)).await;
        assert_eq!(numbers(&second.versions().await), [1]);
    });
    sites.assert_reached("a version that is copied twice");
}

#[test]
fn r23_only_the_role_copy_states_dates_and_a_false_one_buries_no_later_version() {
    sites().run(async |first, second| {
        let grid = first.client.grid_info().await.unwrap().grid;
        let origin =
            Origin { grid, id: VersionId([1; 16]), version: Version(u64::MAX), began_ms: 0, time_ms: u64::MAX };
        let forged = Facts { origin: Some(origin.into()), ..Facts::default() };
        for role in [Role::Append, Role::Write] {
            assert!(is_denied(retain(second, role, forged.clone()).await));
        }
        let copy = retain(second, Role::Copy, forged).await.unwrap();
        assert_eq!((copy.version, copy.time_ms, copy.by_append), (Version(1), u64::MAX, true));
        assert!(is_denied(second.client_as(Role::Copy).delete(&copy.key, Deletion::of(&copy)).await));

        let content = first.data(100);
        sleep(Duration::from_secs(700)).await;
        first.back_up("db", &content).await;
        sync(first, second).await;
        assert_eq!(second.restore("db").await.unwrap(), content);
    });
}

#[test]
fn a_later_night_sends_its_change_and_so_does_a_client_that_moves_to_the_second_grid() {
    sites().run(async |first, second| {
        let mut content = first.data(1 << 20).to_vec();
        first.back_up("db", &content.clone().into()).await;
        sync(first, second).await;
        content[500_000] ^= 1;
        first.back_up("db", &content.clone().into()).await;
        let options = SyncOptions::default();
        first.sync_to(second, &options).await.unwrap();
        assert!((1..40_000).contains(&options.progress.sent_bytes()), "{options:?}");

        content[100_000] ^= 1;
        let (client, content) = (second.client_as(Role::Append), Bytes::from(content));
        let stored = client.put_bytes(&key("db"), content.clone(), PutOptions::default()).await.unwrap();
        assert!((1..40_000).contains(&stored.new_bytes), "{stored:?}");
        assert_eq!(second.restore("db").await.unwrap(), content);
    });
}

#[test]
fn a_killed_sync_goes_on_where_it_was_even_after_a_collection() {
    sites().run(async |first, second| {
        let content = first.data(3 << 20);
        first.back_up("db", &content).await;
        second.congest(30);
        let mut kept_bytes = 0;
        for _ in 0..2 {
            let has_kept_more = async {
                while second.unfinished().await.iter().all(|root| root.bytes <= kept_bytes) {
                    sleep(Duration::from_millis(50)).await;
                }
            };
            tokio::select! {
                biased;
                () = has_kept_more => {}
                _ = sync(first, second) => panic!("the sync has ended before it could be killed"),
            }
            second.collect().await;
            let [unfinished] = &second.unfinished().await[..] else { panic!("a root replaces its predecessor") };
            kept_bytes = unfinished.bytes;
            assert!(second.restore("db").await.unwrap_err().is_not_found());
        }
        let options = SyncOptions::default();
        first.sync_to(second, &options).await.unwrap();
        assert!(options.progress.sent_bytes() <= (content.len() as u64 - kept_bytes) * 11 / 10, "{options:?}");
        assert_eq!((numbers(&second.versions().await), second.unfinished().await), (vec![1], vec![]));
        assert_eq!(second.collect().await, first.collect().await);
        assert_eq!(second.restore("db").await.unwrap(), content);
    });
}

#[test]
fn an_unfinished_root_is_freed_by_its_own_token_and_is_never_copied() {
    sites().run(async |first, second| {
        let facts = Facts { completeness: Completeness::Unfinished, ..Facts::default() };
        let root = retain(first, Role::Append, facts).await.unwrap();
        assert!(sync(first, second).await.is_empty());
        assert!(is_denied(first.client_as(Role::Copy).delete(&root.key, Deletion::of(&root)).await));
        assert_eq!(first.collect().await, 1);
        first.client_as(Role::Append).delete(&root.key, Deletion::of(&root)).await.unwrap();
        assert_eq!(first.collect().await, 0);
    });
}

#[test]
fn a_version_with_lost_blocks_is_named_and_a_sync_back_mends_what_was_copied() {
    sites().run(async |first, second| {
        let content = first.data(200_000);
        first.back_up("copied", &content).await;
        sync(first, second).await;
        first.back_up("too late", &first.data(20_000)).await;
        let lost = &first.peers().await[..4];
        first.strike(lost, ProcessFault::PowerOff);
        for node in lost {
            sleep(Duration::from_secs(5)).await;
            first.client.execute(AdminCommand::Forget { node: node.clone(), accept_data_loss: true }).await.unwrap();
        }
        first.back_up("whole", &first.data(20_000)).await;
        assert!(first.restore("copied").await.is_err());

        let mut reports = sync(first, second).await;
        reports.sort_by_key(|synced| matches!(synced, Synced::Copied(_)));
        let [Synced::Failed(failed, _), Synced::Copied(copied)] = &reports[..] else { panic!("{reports:?}") };
        assert_eq!((failed.key.as_str(), copied.key.as_str()), ("too late", "whole"));

        assert!(matches!(&sync(second, first).await[..], [Synced::Mended(root)] if root.key == key("copied")));
        assert_eq!(first.restore("copied").await.unwrap(), content);
    });
}

/// Copies small backups that lie in one stripe, and loses four of its peers. They are rescued at so many bytes a second.
async fn lose_a_stripe(first: &Site, second: &Site, bytes_per_second: u64) -> Vec<gridvault_api::Root> {
    let (old, mut roots) = (first.back_up("old", &first.data(20_000)).await, Vec::new());
    for n in 0..30 {
        roots.push(first.back_up(&format!("small/{n}"), &first.data(2_000)).await);
    }
    first.client.delete(&old.key, Deletion::of(&old)).await.unwrap();
    first.collect().await;
    sync(first, second).await;
    first.client.execute(AdminCommand::SetBudget { bytes_per_second }).await.unwrap();
    let lost = &first.peers().await[8..];
    first.strike(lost, ProcessFault::PowerOff);
    for node in lost {
        sleep(Duration::from_secs(5)).await;
        first.client.execute(AdminCommand::Forget { node: node.clone(), accept_data_loss: true }).await.unwrap();
    }
    roots
}

#[test]
fn a_sync_back_that_races_with_the_rescue_of_a_lost_stripe_leaves_every_version_whole() {
    for (bytes_per_second, seconds) in [(1 << 30, 0), (1 << 30, 60), (2_000, 1), (2_000, 10), (500, 30)] {
        sites().run(async |first, second| {
            let roots = lose_a_stripe(first, second, bytes_per_second).await;
            sleep(Duration::from_secs(seconds)).await;
            sync(second, first).await;
            sleep(Duration::from_secs(120)).await;
            assert_eq!(first.client.check_trees(&Vec::from_iter(&roots)).await, vec![Wholeness::Whole; roots.len()]);
            first.strike(&first.peers().await[..3], ProcessFault::PowerOff);
            for root in roots {
                assert_eq!(
                    first.restore(root.key.as_str()).await.unwrap(),
                    second.restore(root.key.as_str()).await.unwrap()
                );
            }
        });
    }
}

#[test]
fn a_sync_back_mends_a_version_that_can_still_be_read_from_a_lost_stripe() {
    sites().run(async |first, second| {
        // Otherwise repair would rescue those versions first.
        let roots = lose_a_stripe(first, second, 1).await;
        sleep(Duration::from_secs(60)).await;
        let mut readable = Vec::new();
        for root in &roots {
            if let [Wholeness::Broken(_)] = first.client.check_trees(&[root]).await[..] {
                readable.extend(first.restore(root.key.as_str()).await.map(|content| (root, content)));
            }
        }
        assert!(!readable.is_empty());

        let reports = sync(second, first).await;
        for (root, _) in &readable {
            assert!(reports.iter().any(|it| matches!(it, Synced::Mended(mended) if mended.key == root.key)));
            assert_eq!(first.client.check_trees(&[root]).await, [Wholeness::Whole]);
        }
        first.strike(&first.peers().await[..3], ProcessFault::PowerOff);
        for (root, content) in readable {
            assert_eq!(first.restore(root.key.as_str()).await.unwrap(), content);
        }
    });
}

#[test]
fn r23_deletions_follow_neither_past_a_lock_nor_from_a_partial_listing_or_an_abandoned_supernode() {
    Sites::new(7, Shape { nodes: 19, ..Shape::default() }).run(async |first, second| {
        for name in ["deleted", "kept", "locked"] {
            first.back_up(name, &first.data(100)).await;
        }
        second.back_up("own", &first.data(100)).await;
        sync(first, second).await;
        second.client.lock(&key("locked"), Version(1), Until::After(Duration::from_secs(999))).await.unwrap();
        for name in ["deleted", "locked"] {
            first.client.remove(&key(name), None).await.unwrap();
        }
        assert!(sync(first, second).await.is_empty());

        let options = SyncOptions { deletions: true, ..SyncOptions::default() };
        let keys = async || Vec::from_iter(second.versions().await.iter().map(|root| root.key.to_string()));
        first.sync_to(second, &options).await.unwrap();
        assert_eq!(keys().await, ["kept", "locked", "own"]);

        first.strike(&first.peers().await[..7], ProcessFault::PowerOff);
        let reports = first.sync_to(second, &options).await.unwrap();
        assert!(matches!(reports[..], [Synced::Unlisted]), "{reports:?}");
        assert_eq!(keys().await, ["kept", "locked", "own"]);

        first.abandon().await;
        first.back_up("later", &first.data(100)).await;
        first.sync_to(second, &options).await.unwrap();
        assert_eq!(keys().await, ["kept", "later", "locked", "own"]);
        sync(second, first).await;
        first.restore("kept").await.unwrap();
    });
}

#[test]
fn r23_an_original_does_not_follow_the_deletion_of_its_copy() {
    sites().run(async |first, second| {
        for _ in 0..2 {
            first.back_up("db", &first.data(100)).await;
        }
        sync(first, second).await;
        second.client.remove(&key("db"), Some(Version(1))).await.unwrap();

        let reports = second.sync_to(first, &SyncOptions { deletions: true, ..SyncOptions::default() }).await.unwrap();
        assert_eq!(numbers(&first.versions().await), [1, 2]);
        assert!(reports.is_empty(), "{reports:?}");
    });
}

#[test]
fn what_the_targets_policy_would_delete_is_not_copied() {
    sites().run(async |first, second| {
        let keep = api::expiry::Policy { last: 2, ..Default::default() };
        let policy = Some(api::KeptPolicy { keep, timezone: "UTC".into(), together: false });
        set(second, DomainChange::Policy { prefix: String::new(), policy }).await;
        for _ in 0..4 {
            first.back_up("db", &first.data(100)).await;
        }
        first.client.lock(&key("db"), Version(1), Until::After(Duration::from_secs(999))).await.unwrap();
        for _ in 0..2 {
            sync(first, second).await;
            assert_eq!(numbers(&second.versions().await), [1, 3, 4]);
        }
    });
}

#[test]
fn r23_no_deletion_follows_while_a_newer_version_cannot_be_copied() {
    sites().run(async |first, second| {
        first.back_up("monday", &first.data(100_000)).await;
        sync(first, second).await;
        set(second, DomainChange::QuotaBytes(Some(1))).await;
        first.back_up("tuesday", &first.data(100_000)).await;
        first.client.remove(&key("monday"), None).await.unwrap();
        let reports = first.sync_to(second, &SyncOptions { deletions: true, ..SyncOptions::default() }).await.unwrap();
        assert!(matches!(reports[..], [Synced::Failed(..), Synced::Waiting(_)]), "{reports:?}");
        second.restore("monday").await.unwrap();
    });
}

#[test]
fn a_day_that_both_grids_have_is_not_listed_until_one_of_its_locks_changes() {
    sites().run(async |first, second| {
        let (read_bytes, month) =
            (|| first.listed_bytes() + second.listed_bytes(), Duration::from_secs(30 * 24 * 3600));
        for number in 0..50 {
            first.back_up(&number.to_string(), &first.data(10)).await;
        }
        sync(first, second).await;
        second.client.remove(&key("1"), None).await.unwrap();
        [first, second].iter().for_each(|site| site.skip_to_tomorrow());
        first.back_up("0", &first.data(10)).await;
        let before = read_bytes();
        assert!(matches!(sync(first, second).await[..], [Synced::Copied(_)]));
        assert!((1..1000).contains(&(read_bytes() - before)), "a root takes over 100 bytes");

        first.client.lock(&key("7"), Version(1), Until::After(month)).await.unwrap();
        assert!(matches!(sync(first, second).await[..], [Synced::Updated(_)]));
    });
}
