//! R25: what nobody has proved displaces nothing.

use std::time::Duration;

use futures::future::join;
use gridvault_api::{Role, Root};
use gridvault_client::{PutOptions, SyncOptions, Synced};
use gridvault_sim::{Shape, Site, Sites};
use tokio::time::Instant;

use crate::{
    key,
    second_grid::{numbers, sites, sync},
};

async fn append(site: &Site, name: &str) -> Root {
    site.client_as(Role::Append).put_bytes(&key(name), site.data(100), PutOptions::default()).await.unwrap().root
}

async fn let_a_week_pass(first: &Site, second: &Site) {
    join(first.outlast_probation(), second.outlast_probation()).await;
}

#[test]
fn r25_a_backup_that_has_waited_over_an_hour_displaces_none_that_began_after_it() {
    sites().run(async |site, _| {
        site.keep_last("db", 1).await;
        site.add_version("db").await;
        site.skip_to_tomorrow();
        let started = Some(Instant::now() - Duration::from_secs(25 * 3600));
        site.client
            .put_bytes(&key("db"), site.data(100), PutOptions { started, ..PutOptions::default() })
            .await
            .unwrap();
        site.collect().await;
        assert_eq!(numbers(&site.versions().await), [1, 2]);
        site.add_version("db").await;
        site.collect().await;
        assert_eq!(numbers(&site.versions().await), [3]);
    });
}

#[test]
fn r25_a_copy_displaces_none_until_its_source_has_vouched_for_it() {
    for is_deleted in [false, true] {
        sites().run(async |first, second| {
            first.add_version("db").await;
            let appended = append(first, "db").await;
            sync(first, second).await;
            second.keep_last("db", 1).await;
            if is_deleted {
                first.delete(&appended).await;
            }
            sync(first, second).await;
            let_a_week_pass(first, second).await;
            assert_eq!(numbers(&second.versions().await), [1, 2]);
            sync(first, second).await;
            second.collect().await;
            assert_eq!(numbers(&second.versions().await), [2]);
        });
    }
}

#[test]
fn r25_a_copy_displaces_none_if_its_source_has_forgotten_the_revocation() {
    sites().run(async |first, second| {
        first.add_version("db").await;
        let junk = append(first, "db").await;
        sync(first, second).await;
        first.revoke(Role::Append).await;
        let_a_week_pass(first, second).await;
        let_a_week_pass(first, second).await;
        first.delete(&junk).await;
        sync(first, second).await;
        second.keep_last("db", 1).await;
        second.collect().await;
        assert_eq!(numbers(&second.versions().await), [1, 2]);
    });
}

#[test]
fn r25_a_version_that_has_returned_over_its_tombstone_displaces_none() {
    for role in [Role::Append, Role::Write] {
        sites().run(async |first, second| {
            first.add_version("db").await;
            let junk = if role == Role::Append { append(first, "db").await } else { first.add_version("db").await };
            sync(first, second).await;
            first.delete(&junk).await;
            sync(second, first).await;
            first.revoke(Role::Append).await;
            first.keep_last("db", 1).await;
            for _ in 0..2 {
                let_a_week_pass(first, second).await;
                join(sync(first, second), sync(second, first)).await;
            }
            assert_eq!(numbers(&first.versions().await), [1, 3]);
        });
    }
}

#[test]
fn r25_a_mirror_gives_up_no_copy_for_an_unproved_one_while_the_source_has_one_that_is_proved() {
    sites().run(async |first, second| {
        for is_unproved in [false, false, true] {
            let options = PutOptions { is_unproved, ..PutOptions::default() };
            first.client.put_bytes(&key("db"), first.data(100), options).await.unwrap();
        }
        sync(first, second).await;
        join(first.delete(&first.versions().await[0]), second.delete(&second.versions().await[1])).await;
        let reports = first.sync_to(second, &SyncOptions { deletions: true, ..SyncOptions::default() }).await.unwrap();
        assert!(matches!(reports[..], [Synced::Last(_)]), "{reports:?}");
    });
}

#[test]
fn r25_a_mirror_gives_up_no_copy_for_a_revoked_tokens_while_the_source_has_a_good_one() {
    sites().run(async |first, second| {
        join(first.add_version("db"), first.add_version("db")).await;
        append(first, "db").await;
        first.revoke(Role::Append).await;
        sync(first, second).await;
        join(first.delete(&first.versions().await[0]), second.delete(&second.versions().await[1])).await;
        let reports = first.sync_to(second, &SyncOptions { deletions: true, ..SyncOptions::default() }).await.unwrap();
        assert!(matches!(reports[..], [Synced::Last(_)]), "{reports:?}");
    });
}

#[test]
fn r25_a_mirror_gives_up_no_copy_for_one_that_awaits_its_source_while_the_source_has_a_good_one() {
    sites().run(async |first, second| {
        join(first.add_version("db"), first.add_version("db")).await;
        append(first, "db").await;
        sync(first, second).await;
        join(first.delete(&first.versions().await[0]), second.delete(&second.versions().await[1])).await;
        let mirroring = SyncOptions { deletions: true, ..SyncOptions::default() };
        let reports = first.sync_to(second, &mirroring).await.unwrap();
        assert!(matches!(reports[..], [Synced::Last(_)]), "{reports:?}");
        first.delete(&first.versions().await[0]).await;
        first.sync_to(second, &mirroring).await.unwrap();
        assert_eq!(numbers(&second.versions().await), [3]);
    });
}

#[test]
fn r25_a_sync_back_leaves_no_version_out_for_one_that_returns_over_its_tombstone() {
    sites().run(async |first, second| {
        let (good, junk) = (first.add_version("db").await, first.add_version("db").await);
        sync(first, second).await;
        join(first.delete(&good), first.delete(&junk)).await;
        first.keep_last("db", 1).await;
        let_a_week_pass(first, second).await;
        sync(second, first).await;
        assert_eq!(Vec::from_iter(first.versions().await.iter().map(|root| root.id)), [good.id, junk.id]);
    });
}

/// The thief's token is revoked within its first week. Removals, syncs both ways and weeks come in any order.
#[test]
fn r25_at_neither_site_does_a_revoked_tokens_version_ever_displace_the_good_one() {
    for seed in 0..std::env::var("GRIDVAULT_SITES_SEEDS").map_or(4, |count| count.parse().unwrap()) {
        Sites::new(seed, Shape::default()).run(async |first, second| {
            let good = first.add_version("db").await;
            sync(first, second).await;
            join(first.keep_last("db", 1), second.keep_last("db", 1)).await;
            for step in 0..24 {
                if step == 10 {
                    first.revoke(Role::Append).await;
                }
                match first.data(1)[0] % 6 {
                    0..=2 if step < 10 => drop(append(first, "db").await),
                    0..=2 => let_a_week_pass(first, second).await,
                    3 => drop(sync(first, second).await),
                    4 => drop(sync(second, first).await),
                    _ => match first.versions().await.pop().filter(|root| root.id != good.id) {
                        Some(junk) => first.delete(&junk).await,
                        None => continue,
                    },
                }
                for site in [first, second] {
                    assert!(site.versions().await.iter().any(|root| root.id == good.id), "seed {seed}, step {step}");
                }
            }
        });
    }
}
