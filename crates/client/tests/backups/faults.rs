//! Tests of the client while gateways fail and epochs pass.

use std::{
    collections::BTreeSet,
    io,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{
    channel::mpsc::{UnboundedSender, unbounded},
    future::join_all,
};
use gridvault_api::{self as api, AdminCommand, AdminReply, Grant};
use gridvault_block::Epoch;
use gridvault_client::{Error, Options, PutOptions, Result, Stored};
use parking_lot::Mutex;
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep, timeout},
};

use crate::{
    grid::{Fault, Grid},
    ledger, noise, put,
};

const A_WHILE: Duration = Duration::from_secs(3);

fn down() -> Fault {
    Fault::Refuse(api::Error::Unavailable("down".into()))
}

/// A backup that has been given `first`, and waits for more.
fn open_backup(grid: &Grid, first: &[u8]) -> (UnboundedSender<io::Result<Bytes>>, JoinHandle<Result<Stored>>) {
    let (client, (input, source)) = (grid.client(), unbounded());
    input.unbounded_send(Ok(first.to_vec().into())).unwrap();
    (input, tokio::spawn(async move { client.put(&ledger(), source, PutOptions::default()).await }))
}

async fn assert_stored_once(grid: &Grid, stored: Result<Stored>, data: &[u8]) {
    let root = stored.unwrap().root;
    assert!(grid.client().get_bytes(&root).await.unwrap() == data);
    assert_eq!(grid.state().roots, [root]);
}

#[tokio::test(start_paused = true)]
async fn a_backup_moves_on_from_gateways_that_die_or_hang() {
    for survivor in ["a", "b", "c"] {
        let (grid, data) = (Grid::default(), noise("move", 200_000));
        grid.fail(move |state, gateway, _| match gateway {
            _ if gateway == survivor || state.written.len() < 100 => Fault::None,
            "b" => Fault::Hang,
            _ => down(),
        });
        let client = grid.client();
        let root = put(&client, &data).await.unwrap().root;
        assert!(client.get_bytes(&root).await.unwrap() == data);
    }
}

#[tokio::test(start_paused = true)]
async fn blocks_cross_a_slow_link_once() {
    let (grid, data, slowly) = (Grid::default(), noise("slow", 200_000), Duration::from_secs(50));
    let quick = put(&Grid::default().client(), &data).await.unwrap();
    let client = grid.client();
    grid.state().write_time = slowly;
    let slow = put(&client, &data).await.unwrap();
    assert!(slow.sent_bytes < quick.sent_bytes * 11 / 10, "{} against {}", slow.sent_bytes, quick.sent_bytes);

    grid.state().read_time = slowly;
    let (root, began) = (put(&client, b"one block").await.unwrap().root, Instant::now());
    assert!(client.get_bytes(&root).await.unwrap() == b"one block");
    assert!(began.elapsed() < slowly + A_WHILE);
}

#[tokio::test(start_paused = true)]
async fn a_backup_with_a_short_timeout_still_leaves_a_gateway_that_is_stuck() {
    let (grid, data) = (Grid::default(), noise("stuck", 2000));
    let mut stuck = None;
    grid.fail(move |_, gateway, call| match call {
        "write" if *stuck.get_or_insert_with(|| gateway.to_owned()) == gateway => Fault::Hang,
        _ => Fault::None,
    });
    let client = grid.client();
    let client = client.with_options(Options { timeout: Duration::from_secs(30), ..client.options() });
    assert_stored_once(&grid, put(&client, &data).await, &data).await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_does_not_wait_for_ever_on_a_receipt_for_another_block() {
    let (grid, data) = (Grid::default(), noise("misnamed", 2000));
    grid.fail(|state, _, _| {
        state.misnames = state.written.is_empty();
        Fault::None
    });
    let stored = tokio::time::timeout(Duration::from_secs(3600), put(&grid.client(), &data)).await;
    assert_stored_once(&grid, stored.unwrap(), &data).await;
}

#[tokio::test(start_paused = true)]
async fn leaves_that_another_client_has_announced_are_sent_only_if_it_does_not() {
    for dies in [false, true] {
        let (grid, data) = (Grid::default(), noise("update", 20_000));
        // The first client must still be on its way when it dies, or when the second one asks.
        grid.state().write_time = Duration::from_millis(500);
        let (_input, first) = open_backup(&grid, &data);
        while grid.state().announced.is_empty() {
            sleep(Duration::from_millis(10)).await;
        }
        if dies {
            first.abort();
        }
        let (input, second) = open_backup(&grid, &data);
        sleep(A_WHILE).await;
        drop(input);
        let stored = second.await.unwrap();
        assert_eq!(stored.as_ref().unwrap().new_bytes > 8000, dies);
        assert_stored_once(&grid, stored, &data).await;
    }
}

#[tokio::test(start_paused = true)]
async fn clients_that_go_through_the_same_new_stream_in_step_send_it_about_once() {
    let (grid, data) = (Grid::default(), noise("image", 20_000_000));
    grid.state().write_time = Duration::from_millis(50);
    let options = Options { window_bytes: 12 << 20, ..Options::default() };
    let stored = join_all((0..8).map(async |_| put(&grid.client().with_options(options), &data).await.unwrap())).await;
    let new_bytes: u64 = stored.iter().map(|stored| stored.new_bytes).sum();
    assert!(new_bytes < 2 * data.len() as u64, "{new_bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_root_whose_reply_is_lost_is_applied_once() {
    let grid = Grid::default();
    grid.fail(
        |state, _, call| if call == "write_root" && state.calls.len() < 9 { Fault::LoseReply } else { Fault::None },
    );
    assert_stored_once(&grid, put(&grid.client(), b"once").await, b"once").await;
}

#[tokio::test(start_paused = true)]
async fn a_root_that_expires_after_a_lost_reply_is_in_doubt_once_the_grid_has_forgotten_its_answer() {
    for epoch in [2, 3] {
        let grid = Grid::default();
        grid.fail(move |state, _, call| match call {
            "write_root" if state.roots.is_empty() => Fault::LoseReply,
            "write_root" => {
                state.epoch = Epoch(epoch);
                Fault::None
            }
            _ => Fault::None,
        });
        let outcome = put(&grid.client(), b"doubt").await;
        assert!(matches!((epoch, outcome), (2, Ok(_)) | (3, Err(Error::InDoubt(api::Error::Expired)))));
        assert_eq!(grid.state().roots.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_refusal_between_two_attempts_leaves_the_first_in_doubt() {
    let grid = Grid::default();
    grid.fail(|state, _, call| {
        state.is_revoked |= call == "write_root";
        if call == "write_root" { Fault::LoseReply } else { Fault::None }
    });
    let outcome = put(&grid.client(), b"doubt").await;
    assert!(matches!(outcome, Err(Error::InDoubt(api::Error::Denied(_)))), "{outcome:?}");
    assert_eq!(grid.state().roots.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_has_been_idle_for_epochs_gets_over_a_lost_reply() {
    let grid = Grid::default();
    let (client, mut is_first) = (grid.client(), true);
    put(&client, b"monday").await.unwrap();
    tokio::time::sleep(Duration::from_secs(3600)).await;
    grid.state().epoch = Epoch(6);
    grid.fail(move |_, _, call| match call {
        "write_root" if std::mem::take(&mut is_first) => Fault::LoseReply,
        _ => Fault::None,
    });
    put(&client, b"tuesday").await.unwrap();
    assert_eq!(grid.state().roots.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_retried_deletion_spares_a_newer_backup() {
    let grid = Grid::default();
    let client = grid.client();
    put(&client, b"monday").await.unwrap();
    grid.fail(|_, _, call| if call == "write_root" { down() } else { Fault::None });
    let removing = tokio::spawn({
        let client = client.clone();
        async move { client.remove(&ledger(), None).await }
    });
    sleep(A_WHILE).await;
    grid.fail(|_, _, _| Fault::None);
    let tuesday = put(&client, b"tuesday").await;
    removing.await.unwrap().unwrap();
    assert_stored_once(&grid, tuesday, b"tuesday").await;
}

#[tokio::test(start_paused = true)]
async fn a_full_grid_times_out_and_says_so() {
    let grid = Grid::default();
    grid.fail(|state, _, call| match call {
        "write" if state.written.len() > 50 => Fault::Refuse(api::Error::Full),
        _ => Fault::None,
    });
    let outcome = put(&grid.client(), &noise("full", 200_000)).await;
    assert!(matches!(outcome, Err(Error::TimedOut(api::Error::Full))), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn a_backup_outlives_many_epochs_while_its_input_is_idle_or_its_writes_fail() {
    for writes_fail in [false, true] {
        let (grid, data) = (Grid::default(), noise("idle", 60_000));
        grid.fail(move |state, _, call| match call {
            "write" if writes_fail && state.written.len() > 50 => down(),
            _ => Fault::None,
        });
        let (input, backup) = open_backup(&grid, &data);
        for epoch in 0..20 {
            grid.state().epoch = Epoch(epoch);
            sleep(A_WHILE).await;
            assert_eq!(grid.state().postponed, Epoch(epoch));
        }
        grid.fail(|_, _, _| Fault::None);
        drop(input);
        assert_stored_once(&grid, backup.await.unwrap(), &data).await;
    }
}

/// Here an epoch opens every two seconds unless it is postponed, and a write takes ten.
#[tokio::test(start_paused = true)]
async fn the_receipts_in_a_write_are_postponed_for_until_it_has_arrived() {
    let (grid, data) = (Grid::default(), noise("on its way", 60_000));
    grid.state().write_time = Duration::from_secs(10);
    let (input, backup) = open_backup(&grid, &data);
    drop(input);
    while !backup.is_finished() {
        sleep(Duration::from_secs(2)).await;
        let mut state = grid.state();
        if state.postponed == state.epoch {
            state.collect_garbage();
        }
    }
    assert_stored_once(&grid, backup.await.unwrap(), &data).await;
}

#[tokio::test(start_paused = true)]
async fn expired_receipts_are_replaced_if_their_blocks_are_still_there() {
    let (grid, data) = (Grid::default(), noise("asleep", 60_000));
    let (input, backup) = open_backup(&grid, &data);
    sleep(A_WHILE).await;
    grid.state().epoch = Epoch(2);
    drop(input);
    assert_stored_once(&grid, backup.await.unwrap(), &data).await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_slept_until_it_was_collected_gets_an_error_and_no_root() {
    for ends in [false, true] {
        let grid = Grid::default();
        let (input, backup) = open_backup(&grid, &noise("asleep", 60_000));
        sleep(A_WHILE).await;
        grid.state().epoch = Epoch(9);
        grid.state().blocks.clear();
        if ends {
            input.close_channel();
        }
        assert!(backup.await.unwrap().unwrap_err().is_expired());
        assert!(grid.state().roots.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_backup_that_is_collected_at_any_step_starts_again() {
    for step in 2..14 {
        let (grid, data) = (Grid::default(), noise("small", 3000));
        grid.fail(move |state, _, _| {
            if state.calls.len() == step && state.roots.is_empty() {
                state.epoch = Epoch(9);
                state.blocks.clear();
            }
            Fault::None
        });
        assert_stored_once(&grid, put(&grid.client(), &data).await, &data).await;
    }
}

#[tokio::test(start_paused = true)]
async fn waiting_for_an_order_lasts_as_long_as_the_grid_makes_progress() {
    let grid = Grid::default();
    grid.fail(|state, _, _| {
        state.epoch = Epoch(state.calls.len() as u64 / 100);
        Fault::None
    });
    let outcome = grid.client().wait_for(&AdminReply::Collected { epoch: Epoch(10) }, |_| {}).await;
    assert!(matches!(outcome, Err(Error::TimedOut(_))));
    assert!((11..20).contains(&grid.state().epoch.0));
}

#[tokio::test(start_paused = true)]
async fn a_backup_leaves_a_gateway_whose_receipts_are_stale() {
    let (grid, data) = (Grid::default(), noise("stale", 2000));
    let mut stale = None;
    grid.fail(move |_, gateway, call| match *stale.get_or_insert_with(|| gateway.to_owned()) == gateway {
        true if call == "write_root" => Fault::Refuse(api::Error::Expired),
        _ => Fault::None,
    });
    assert_stored_once(&grid, put(&grid.client(), &data).await, &data).await;
    assert_eq!(grid.state().calls.iter().filter(|call| **call == "write_root").count(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_backup_leaves_a_starved_gateway_that_it_knows_by_another_name() {
    for (number, starves_after) in (0..8).flat_map(|number| [(number, 0), (number, 3)]) {
        let (grid, data) = (Grid::default(), noise("starved", 20_000));
        let mut starved = None;
        grid.fail(move |state, gateway, call| {
            if state.calls.len() < starves_after || *starved.get_or_insert_with(|| gateway.to_owned()) != gateway {
                return Fault::None;
            }
            state.slow_gateways = vec![format!("{gateway}.example")];
            Fault::DelayRequest(Duration::from_millis(if call == "hello" { 500 } else { 5000 }))
        });
        assert_stored_once(&grid, put(&grid.client_number(number), &data).await, &data).await;
        let state = grid.state();
        let (last, _) = state.writes.last().unwrap();
        assert_ne!(state.slow_gateways, [format!("{last}.example")], "client {number}, after {starves_after} calls");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_leaves_a_starved_gateway_that_answers_each_call_within_a_second() {
    for number in 0..8 {
        let (grid, data) = (Grid::default(), noise("starved", 200_000));
        let mut starved = None;
        grid.fail(move |state, gateway, _| {
            if state.written.is_empty() || *starved.get_or_insert_with(|| gateway.to_owned()) != gateway {
                return Fault::None;
            }
            state.slow_gateways = vec![format!("{gateway}.example")];
            Fault::DelayRequest(Duration::from_millis(400))
        });
        assert_stored_once(&grid, put(&grid.client_number(number), &data).await, &data).await;
        let state = grid.state();
        let (last, _) = state.writes.last().unwrap();
        assert_ne!(state.slow_gateways, [format!("{last}.example")], "client {number}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_waits_for_one_dead_gateway_at_most() {
    for survivor in ["a", "b", "c"] {
        let grid = Grid::default();
        let waited_for = std::sync::Arc::new(std::sync::Mutex::new(std::collections::BTreeSet::new()));
        let noted = waited_for.clone();
        grid.fail(move |state, gateway, call| {
            if gateway == survivor || state.written.is_empty() {
                return Fault::None;
            }
            noted.lock().unwrap().extend((call != "hello").then(|| gateway.to_owned()));
            Fault::Hang
        });
        put(&grid.client(), &noise("rack", 200_000)).await.unwrap();
        assert!(waited_for.lock().unwrap().len() <= 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_is_told_of_overload_asks_seldom_and_gives_up_on_time() {
    let (grid, calls) = (Grid::default(), Arc::new(AtomicU32::new(0)));
    let counted = calls.clone();
    grid.fail(move |_, _, _| {
        counted.fetch_add(1, Relaxed);
        Fault::Refuse(api::Error::Overloaded)
    });
    let (client, began) = (grid.client(), Instant::now());
    assert!(matches!(put(&client, &noise("crowd", 2000)).await, Err(Error::TimedOut(_))));
    assert!(began.elapsed() < client.options().timeout + A_WHILE);
    assert!(calls.load(Relaxed) < 200, "{calls:?}");
}

#[tokio::test(start_paused = true)]
async fn a_long_restore_takes_turns_at_several_gateways_and_needs_only_one() {
    let (grid, data) = (Grid::default(), noise("long", 1 << 20));
    let root = put(&grid.client(), &data).await.unwrap().root;
    let readers = Arc::new(Mutex::new(BTreeSet::new()));
    let noted = readers.clone();
    grid.fail(move |_, gateway, call| {
        noted.lock().extend((call == "read").then(|| gateway.to_owned()));
        Fault::None
    });
    assert!(grid.client().get_bytes(&root).await.unwrap() == data);
    assert_eq!(readers.lock().len(), 3);

    for (survivor, reads_before) in [("a", 0), ("a", 9), ("b", 9), ("c", 9)] {
        let mut reads = 0;
        grid.fail(move |_, gateway, call| {
            reads += usize::from(call == "read");
            match gateway {
                _ if gateway == survivor || reads < reads_before => Fault::None,
                "b" => Fault::Hang,
                _ => down(),
            }
        });
        assert!(grid.client().get_bytes(&root).await.unwrap() == data);
    }
}

/// A splice has such calls: they are in a stream, which nobody polls while the window is full.
#[tokio::test(start_paused = true)]
async fn a_call_that_is_not_polled_during_a_failover_holds_up_no_other() {
    let grid = Grid::default();
    let (client, key) = (grid.client(), ledger());
    put(&client, b"hello").await.unwrap();
    let mut failures = 0..1;
    grid.fail(move |_, _, call| match call {
        "hello" => Fault::DelayReply(A_WHILE),
        _ => failures.next().map_or(Fault::None, |_| down()),
    });
    let mut parked = Box::pin(client.look_up(&key, None));
    assert!(timeout(A_WHILE / 2, &mut parked).await.is_err());
    timeout(100 * A_WHILE, client.look_up(&key, None)).await.unwrap().unwrap();
    parked.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_revocation_names_one_token_however_late_it_is_delivered() {
    let (grid, Grant { name, serial, .. }) = (Grid::default(), Grant::founder());
    let revocation = |name: &str, serial| AdminCommand::RevokeToken { name: name.into(), serial };
    grid.client().execute(revocation(&name, None)).await.unwrap();
    assert!(grid.client().execute(revocation("yet to be made", None)).await.unwrap_err().is_not_found());
    assert_eq!(grid.state().commands, [revocation(&name, Some(serial))]);
}
