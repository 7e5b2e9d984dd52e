//! The guards for secrets and mounts under keys such as `night-9`, each of which is a series of its own.

use std::sync::Arc;

use gridvault_api::{BlockApi, Facts, QueryIntent, Retention};
use gridvault_client::{Client, Options};

use crate::{harness::Grid, odd_files::assert_prints};

#[test]
fn a_new_token_does_not_forget_the_secret_of_one_that_could_write_its_key() {
    let script = r#"
        gridvault secret create secret; mkdir in; echo 1 >in/file
        token() { gridvault token create $1 --role append --domain acme --out $1.toml "${@:2}"; }
        as() { gridvault --config $1.toml "${@:2}" && echo 0 || echo $?; }
        token plain; token old --prefix web/; token same --prefix web/; token narrow --prefix web/db; token wide
        token neighbour --prefix mail/
        as plain put web/log-1 in/file; as old --secret secret put web/db/night-1 in/file
        for new in same narrow wide; do as $new put web/db/night-2 in/file; as $new backup web/db/night-2 in; done
        as plain put web/log-2 in/file; as neighbour put mail/night-1 in/file
        as same put web/db/night-2 in/file --unsealed; as same put web/db/night-3 in/file
        as wide backup web/db/night-4 in --unsealed; as wide backup web/db/night-5 in"#;
    assert_prints(script, "0 0 77 77 77 77 77 77 0 0 0 0 0 0");
}

#[test]
fn a_token_that_stores_plain_text_does_not_take_a_sealed_job_over_and_goes_on_with_its_own() {
    let script = r#"
        gridvault secret create secret
        for name in plain sealing; do gridvault token create $name --role append --domain acme --out $name.toml; done
        plain() { gridvault --config plain.toml put "$@" -- echo 1 && echo 0 || echo $?; }
        plain ct/102/night-1
        for key in db/night-1 db/Mon db/2027-01-04_0317 ct/101/night-1; do
            gridvault --config sealing.toml --secret secret put $key -- echo 1
        done
        for key in db/night-2 db/Tue db/2027-01-05_0318 ct/102/night-2 logs/night-2; do plain $key; done
        plain db/night-2 --unsealed; plain db/night-3"#;
    assert_prints(script, "0 77 77 77 0 0 0 0");
}

#[test]
fn a_neighbours_secret_refuses_no_new_client_at_either_site() {
    let (first, _second) = crate::second_site::two_grids();
    let script = r#"set -e; gridvault secret create secret
        token() { gridvault --config $1.toml token create $2 --role append --domain acme --prefix $3 --out $2.toml; }
        put() { name=$1; shift; gridvault --config $name.toml put "$@" -- echo 1 && printf '0 ' || printf "$? "; }
        token first a web1-; token first b web2-; token first c web3/
        put a web1-db --secret secret; put c web3/db --secret secret; put b web2-db
        gridvault --config first.toml sync --to second.toml >&2
        token second d web4/; token second e web3/; token second f web1-
        put d web4/db; put e web3/other; put f web1-other"#;
    assert_eq!(first.shell(script).succeeds().stdout, b"0 0 0 0 77 77 ");
}

#[test]
fn a_new_series_displaces_no_version_with_a_mount_that_it_lacks_and_added_mounts_keep_none() {
    let script = r#"
        mkdir -p srv/{data,logs,new}; touch srv/motd
        attach() { mount -t tmpfs none srv/$1; touch srv/$1/file; }
        night() {
            gridvault backup web/night-$1 srv "${@:2}" || true; gridvault expire web/ --together --keep-last 1 >&2
            gridvault ls web/ --json | jq -r '.key[10:]' | tr -d '\n'; echo
        }
        attach data; night 1; attach logs; night 2; umount srv/logs; night 3; attach logs; night 4
        umount srv/data srv/logs; night 5 --series web/all; attach data; night 6 --series web/all
        attach logs; night 7 --series web/all; attach new; night 8 --series web/all"#;
    assert_prints(script, "1 2 23 4 45 46 7 8");
}

#[test]
fn a_new_series_neither_replaces_a_version_with_its_mount_nor_takes_a_folder_beneath_for_that() {
    let script = r#"
        mkdir -p disk/db mnt/db srv/db; touch srv/motd mnt/db/pid; mount -t tmpfs none disk; mkdir disk/db; touch disk/db/orders
        mount --bind disk/db srv/db; gridvault backup web/Tue srv; umount srv/db; mount --bind mnt/db srv/db
        gridvault backup web/Mon srv --series web/all; gridvault expire web/ --together --keep-last 1 >&2
        gridvault backup web/Tue srv --series web/all --replace || echo $?
        gridvault restore web/Tue - db/orders --version 1 && echo kept"#;
    assert_prints(script, "1 kept");
}

#[test]
fn a_backup_whose_key_and_path_are_new_displaces_only_those_with_the_same_mounts() {
    let script = r#"
        night() {
            mkdir -p snap-$1/{data,logs}; touch snap-$1/motd
            for point in ${@:2}; do mount -t tmpfs none snap-$1/$point; touch snap-$1/$point/file; done
            gridvault backup web/night-$1 snap-$1; gridvault expire web/ --together --keep-last 1 >said
            gridvault ls web/ --json | jq -r '.key[10:]' | tr -d '\n'; echo
        }
        night 1; night 2 data logs; night 3 data logs; night 4 data; night 5; night 6
        grep -c 'may lack a mount' said; night 7 data logs"#;
    assert_prints(script, "1 2 3 34 345 346 2 47");
}

#[test]
fn a_mount_whose_loss_was_accepted_at_its_path_keeps_no_version() {
    let script = r#"
        mkdir -p srv/data; touch srv/motd; mount -t tmpfs none srv/data; touch srv/data/db
        gridvault backup web/night-1 srv; umount srv/data
        gridvault backup web/night-2 srv --allow-empty; gridvault backup web/night-3 srv
        gridvault expire web/ --together --keep-last 1 >&2; gridvault ls web/ --json | jq -r .key"#;
    assert_prints(script, "web/night-3");
}

/// Clients of 9d180e52 state neither a place nor a hash of the mounts.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_small_tree_is_compared_with_an_old_clients_backup_and_only_then_displaces_it() {
    after_an_old_clients_backup("web/night-1").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_old_clients_backup_is_found_under_a_key_that_is_unlike_the_next() {
    after_an_old_clients_backup("web/night-1-of-the-old-job").await;
}

async fn after_an_old_clients_backup(key: &str) {
    let grid = Grid::up("--nodes 12");
    let mounted = "mount -t tmpfs none srv/data; touch srv/data/db";
    let first = format!("mkdir -p srv/data other; touch srv/motd other/motd; {mounted}; gridvault backup model srv");
    let Some(first) = grid.shell_with_mounts(&first) else { return };
    first.succeeds();

    let (host, gateway) = (gridvault_os::OsHost::current(), Arc::new(grid.gateway()));
    let client = Client::new(host, vec![grid.endpoint()], move |_| Ok(gateway.clone()), Options::default());
    let root = client.look_up(&"model".parse().unwrap(), None).await.unwrap();
    let answers = grid.gateway().query(vec![root.address], QueryIntent::Find).await.unwrap();
    let facts = Facts { place: None, mounts: None, ..root.facts };
    let retain = Retention { facts, metadata: root.metadata, ..Retention::of(*answers[0].receipt().unwrap()) };
    client.change(&key.parse().unwrap(), retain).await.unwrap();

    let later = format!(
        "night() {{ gridvault backup web/night-$1 $2 && echo 0 || echo $?
                   gridvault expire web/ --together --keep-last 1 >&2; gridvault ls web/night-1 --json | wc -l; }}
         gridvault rm model; night 2 other; night 3 srv; {mounted}; night 4 srv"
    );
    let later = grid.shell_with_mounts(&later).unwrap().succeeds();
    assert_eq!(String::from_utf8_lossy(&later.stdout), "0\n1\n1\n1\n0\n0\n", "{}", later.stderr);
}
