//! R25: the revocation of a client that has a standby counts at both sites, whenever it arrives, and whatever the role.

use gridvault_api::{AdminCommand, Role, Root, SiteCommand, Twin};
use gridvault_client::{PutOptions, SyncOptions};
use gridvault_sim::Site;

use crate::{key, second_grid::sites};

/// Makes the first site's token of this role the twin of the standby's `append` token.
async fn pair(first: &Site, role: Role, standby: &Site) {
    let ends = [(first, role), (standby, Role::Append)];
    for (place, is_home) in [(1, true), (0, false)] {
        let ((site, role), (other, others)) = (ends[place], ends[1 - place]);
        let twin =
            Twin { grid: other.client.grid_info().await.unwrap().grid, serial: other.serial_of(others), is_home };
        let (name, serial) = (format!("a-{role}"), site.serial_of(role));
        site.client.execute(AdminCommand::Sites(SiteCommand::Pair { name, serial, twin })).await.unwrap();
    }
}

async fn back_up(site: &Site, role: Role) -> Root {
    site.client_as(role).put_bytes(&key("db"), site.data(100), PutOptions::default()).await.unwrap().root
}

/// Whether the good version outlasts a newer one, which a client with `role` has written at the site of the place `at`.
fn outlasts(role: Role, at: usize, is_revoked: bool) -> bool {
    let mut is_kept = false;
    sites().run(async |first, second| {
        let (source, target) = [(first, second), (second, first)][at];
        pair(first, role, second).await;
        target.keep_last("db", 1).await;
        let good = target.add_version("db").await;
        target.sync_to(source, &SyncOptions::default()).await.unwrap();
        back_up(source, [role, Role::Append][at]).await;
        source.sync_to(target, &SyncOptions::default()).await.unwrap();
        if is_revoked {
            first.revoke(role).await;
        }
        for _ in 0..2 {
            futures::join!(first.outlast_probation(), second.outlast_probation());
            source.sync_to(target, &SyncOptions::default()).await.unwrap();
        }
        target.collect().await;
        is_kept = target.versions().await.iter().any(|root| root.id == good.id);
    });
    is_kept
}

#[test]
fn r25_the_first_site_vouches_for_nothing_that_a_revoked_clients_twin_has_written_though_the_standby_has_not_heard() {
    assert_eq!([true, false].map(|is_revoked| outlasts(Role::Append, 1, is_revoked)), [true, false]);
}

#[test]
fn r25_what_a_revoked_write_token_with_a_twin_has_written_displaces_nothing_at_the_standby() {
    assert_eq!([true, false].map(|is_revoked| outlasts(Role::Write, 0, is_revoked)), [true, false]);
}

#[test]
fn r25_the_copies_of_what_an_honest_write_token_with_a_twin_has_replaced_are_vouched_for() {
    sites().run(async |first, second| {
        pair(first, Role::Write, second).await;
        let twin_key = gridvault_api::TwinKey::of(["a.1", "b.2"].map(|it| it.parse().unwrap()).each_ref());
        let client = first.client_as(Role::Write).with_twin_key(Some(twin_key));
        for _ in 0..2 {
            let options = PutOptions { replace: true, ..PutOptions::default() };
            client.put_bytes(&key("db"), first.data(100), options).await.unwrap();
            first.sync_to(second, &SyncOptions::default()).await.unwrap();
        }
        let awaiting = async || Vec::from_iter(second.versions().await.iter().map(|copy| copy.facts.awaits_source));
        assert_eq!(awaiting().await, [true; 2]);
        futures::join!(first.outlast_probation(), second.outlast_probation());
        first.sync_to(second, &SyncOptions::default()).await.unwrap();
        assert_eq!(awaiting().await, [false; 2]);
    });
}
