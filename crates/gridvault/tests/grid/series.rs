//! A backup's series: what goes by it, and that no guard guesses from a key's digits.

use std::{sync::Arc, time::Duration};

use gridvault_api::{AdminCommand, BlockApi, Facts, Retention, Trail};
use gridvault_client::{Client, Options, PutOptions};
use gridvault_directory::BackupOptions;

use crate::{harness::Grid, odd_files::assert_prints};

#[test]
fn a_mount_is_missed_in_a_stated_series_though_both_the_key_and_the_path_change() {
    let script = r#"
        snapshot() { mkdir -p snap-$1/data; touch snap-$1/motd; }
        night() { gridvault backup web/night-$1 snap-$1 "${@:2}" 2>said && echo 0 || echo $?; }
        snapshot 1; mount -t tmpfs none snap-1/data; touch snap-1/data/db
        night 1; grep -o 'give --series' said; night 1 --series web
        for number in 2 3 4 5; do snapshot $number; done
        night 2 --series web; night 3 --series web; night 4 --series web --allow-empty; night 5 --series web"#;
    assert_prints(script, "0 give --series 0 1 1 0 0");
}

#[test]
fn a_key_that_comes_again_misses_a_mount_that_has_been_added_since() {
    let script = r#"
        mkdir -p srv/data; touch srv/motd
        for flags in '' '--series b'; do
            top=${flags:+b}; top=${top:-a}; gridvault backup $top/01 srv $flags
            mount -t tmpfs none srv/data; touch srv/data/db; gridvault backup $top/02 srv $flags; umount srv/data
            gridvault backup $top/01 srv $flags || echo $?
            gridvault backup $top/03 srv $flags --allow-empty
        done
        # The key's own last version expects the mount, and a later one of its series has accepted the loss.
        gridvault backup b/01 srv --series b"#;
    assert_prints(script, "1 1");
}

#[test]
fn a_key_keeps_its_mounts_when_it_gets_a_series_and_hides_none_of_another_series() {
    let script = r#"
        mkdir -p srv/data other; touch srv/motd other/file; mount -t tmpfs none srv/data; touch srv/data/db
        gridvault backup srv srv; gridvault backup shared srv --series one; umount srv/data
        gridvault backup srv srv --series new --replace || echo $?
        gridvault backup shared other --series two --allow-empty; gridvault backup shared srv --series one || echo $?
        gridvault backup shared other --series two; gridvault ls shared --json | jq -r .series"#;
    assert_prints(script, "1 1 two");
}

#[test]
fn a_job_that_leaves_a_mount_out_hides_it_from_no_other_and_new_exclusions_hide_none() {
    let script = r#"
        prepare() { mkdir -p $1/data; touch $1/motd; mount -t tmpfs none $1/data; touch $1/data/db; }
        for flags in -x '--exclude data'; do
            top=srv${flags:1:1}; prepare $top; gridvault backup $top/all/night-1 $top
            # That is more than a trail remembers.
            for hour in {1..9}; do gridvault backup $top/system/hour-$hour $top $flags; done
            umount $top/data; gridvault backup $top/all/night-2 $top || echo $?
        done
        prepare web; gridvault backup web/night-1 web; umount web/data; gridvault backup web/night-2 web --exclude tmp || echo $?"#;
    assert_prints(script, "1 1 1");
}

#[test]
fn a_neighbours_first_backup_expects_no_mount() {
    let script = r#"
        mkdir -p one/media other/media; mount -t tmpfs none one/media; touch one/file one/media/file other/file
        gridvault backup uid/2026-03-01/1001 one; gridvault backup uid/2026-03-01/1002 other; echo $?"#;
    assert_prints(script, "0");
}

#[test]
fn removing_the_nights_that_lack_a_mount_does_not_make_it_forgotten() {
    let script = r#"
        mkdir -p srv/data; touch srv/motd; mount -t tmpfs none srv/data; touch srv/data/db
        night() { gridvault backup web/night-$1 srv "${@:2}" 2>said && echo 0 || echo $?; }
        night 0; umount srv/data
        night 1 --allow-empty; gridvault rm web/night-1; night 2; grep -c '"./data"' said; gridvault rm web/night-2
        # That is more than a trail remembers.
        for number in {3..12}; do night $number >/dev/null; gridvault rm web/night-$number; done
        night 13; night 14 --allow-empty; night 15"#;
    assert_prints(script, "0 0 1 1 1 0 0");
}

#[test]
fn two_jobs_with_different_secrets_can_back_one_directory_up() {
    let script = r#"
        mkdir -p srv/data; touch srv/motd; mount -t tmpfs none srv/data; touch srv/data/db
        night() { gridvault backup $1/night-$2 srv --secret $1 "${@:3}" && echo 0 || echo $?; }
        for name in red blue; do gridvault secret create $name; done
        night red 1; night blue 1; night blue 1 --allow-empty; night red 2; night blue 2
        umount srv/data; night red 3; night blue 3"#;
    assert_prints(script, "0 1 0 0 0 1 1");
}

#[test]
fn what_a_backup_receives_does_not_grow_with_the_keys_of_other_hosts() {
    let script = r#"
        mkdir etc; echo 1 >etc/file
        received() { gridvault backup "$@" etc --json | grep -oP '"received_bytes":\K\d+'; }
        nights() { echo $(($(received host-5000/night-$1) + $(received 2027-01-0$1/host-5000))); }
        nights 1 >/dev/null; alone=$(nights 2)
        seq 300 | xargs -P 4 -I N gridvault put host-N/night-1 etc/file 2>/dev/null
        crowded=$(nights 3); echo $((crowded < alone + 10000)) $alone $crowded >&2; echo $((crowded < alone + 10000))"#;
    assert_prints(script, "1");
}

#[test]
fn a_stated_series_finds_its_base_whatever_its_keys_are() {
    let script = r#"
        field() { grep -oP "\"$1\":\K\d+"; }
        new_ext4 in; seq 700000 >in/dump; sleep 0.1
        gridvault put db/red in/dump --series db; sed 's/000$/999/' in/dump >changed
        test $(gridvault put db/green changed --series db --json | field sent_bytes) -lt 200000
        for key in red green; do read_files files/$key in --series files; done"#;
    assert_prints(script, "1 0");
}

#[test]
fn a_stated_series_is_one_job_also_when_it_fails_and_lies_under_its_tokens_prefix() {
    let script = r#"
        host=$(hostname); gridvault token create db --role append --prefix $host/ --domain acme --expect-every 1d --out db.toml
        db() { gridvault --config db.toml "$@" || echo $?; }
        jobs() { gridvault overdue --all --json | jq -r '.key + "=" + .state' | sed "s/^$host/host/"; }
        job() { echo "run = ['put', '{host}/$1', $2, '--', '$3']; $4" | tr ';' '\n' >job.toml; db job job.toml >&2; jobs; }
        for night in 1 2; do db put $host/2027-01-0${night}_031$night --series $host/db -- echo $night; done; jobs
        db put $host/2027-01-03_0313 --series $host/db -- false; jobs
        job 4 "'--series', '{host}/db'" id; job 5 "'--series={host}/db'" id "before = 'false'"
        job 6 "'--series={host}/db'" id; job 7 "'--series', '{host}/db'" id 'misspelt = 1'
        db put $host/8 --series other/db -- echo 8; jobs"#;
    let [done, failed] = ["host/db=done", "host/db=failed"];
    assert_prints(script, &[done, "1", failed, done, failed, done, failed, "77", failed].join(" "));
}

/// That release recorded neither a mount above the top nor one at it.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_mount_at_or_above_the_top_is_missed_after_a_backup_by_0_2_0() {
    let grid = Grid::up("--nodes 12");
    let mounted =
        "mount -o loop disk.img mnt/home; night() { gridvault backup $1 mnt/home${2:-} && echo 0 || echo $?; }";
    let first = format!(
        "mkdir -p mnt/home/alice; touch mnt/home/alice/.profile; mkfs.ext4 -q disk.img 8M >&2; {mounted}
         mkdir mnt/home/alice; touch mnt/home/alice/thesis; night there /alice; night above /alice"
    );
    let Some(first) = grid.shell_with_mounts(&first) else { return };
    first.succeeds();

    let (host, gateway) = (gridvault_os::OsHost::current(), Arc::new(grid.gateway()));
    let client = Client::new(host, vec![grid.endpoint()], move |_| Ok(gateway.clone()), Options::default());
    for (new, old) in [("there", "old-there"), ("above", "old-above"), ("above", "old-at")] {
        let root = client.look_up(&new.parse().unwrap(), None).await.unwrap();
        let answers = grid.gateway().query(vec![root.address], gridvault_api::QueryIntent::Find).await.unwrap();
        // The hash of the path is a varint. Only the origin of the one mount follows it, in 15 bytes.
        let (_, before) = root.metadata[..root.metadata.len() - 15].split_last().unwrap();
        let metadata = root.metadata.slice(..=before.iter().rposition(|byte| *byte < 0x80).unwrap());
        let facts = Facts { has_no_mounts: false, mount_above: 0, place: None, ..root.facts };
        let retain = Retention { facts, metadata, ..Retention::of(*answers[0].receipt().unwrap()) };
        client.change(&old.parse().unwrap(), retain).await.unwrap();
    }

    // Each states a series of its own, so that only its key's version counts.
    let later = format!(
        "{mounted}; night 'old-there --series 1' /alice; umount mnt/home
         for _ in 1 2; do night 'old-above --series 2' /alice; night 'old-at --series 3'; done
         {mounted}; night 'old-above --series 2' /alice; night 'old-at --series 3'"
    );
    let later = grid.shell_with_mounts(&later).unwrap().succeeds();
    assert_eq!(String::from_utf8_lossy(&later.stdout), "0\n1\n1\n1\n1\n0\n0\n", "{}", later.stderr);
}

/// The mount ends with the script that makes it, so the later backups lack it.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_backup_whose_path_is_out_of_reach_displaces_nothing_and_hides_no_mount() {
    let grid = Grid::up("--nodes 12");
    let first = "mkdir -p srv/data; touch srv/motd; gridvault backup web/a srv
                 mount -t tmpfs none srv/data; echo kept >srv/data/db; gridvault backup web/b srv";
    let Some(first) = grid.shell_with_mounts(first) else { return };
    first.succeeds();

    let mut gateway = grid.gateway();
    gateway.1 = |command| matches!(command, AdminCommand::ReadTrail(Trail::Place(_)));
    let (host, gateway) = (gridvault_os::OsHost::current(), Arc::new(gateway));
    let options = Options { timeout: Duration::from_secs(5), ..Options::default() };
    let client = Client::new(host, vec![grid.endpoint()], move |_| Ok(gateway.clone()), options);
    let put = PutOptions { replace: true, refuse_empty: true, ..PutOptions::default() };
    let (key, options) = ("web/a".parse().unwrap(), BackupOptions { put, ..BackupOptions::default() });
    let root = gridvault_directory::back_up(&client, &key, &grid.path("srv"), options).await.unwrap().stored.root;
    let versions = grid.versions("web/a");

    grid.run("expire web/ --together --keep-last 1 --now").succeeds();
    assert_eq!(grid.run("restore web/b - data/db").succeeds().stdout, b"kept\n");
    assert_eq!((versions, root.facts.is_unproved), (vec![1, 2], true));
    grid.run("backup web/a srv --replace").exits(1);
}
