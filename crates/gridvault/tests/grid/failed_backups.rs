//! A backup that has failed never looks like a good one, and never costs a good one.

use std::{
    fs::{self, Permissions},
    io::{BufRead, BufReader},
    os::unix::fs::PermissionsExt,
    sync::Arc,
};

use gridvault_api::{BlockApi, Health, QueryIntent, RequestId, Retention, RootRequest};
use gridvault_client::{Client, Findings, Options, Piece, PutOptions};

use crate::harness::{Grid, MIB, Outcome, Signal, data, recipe, rot, send, wait_until};

fn grid_with_a_good_dump() -> Grid {
    let grid = Grid::up("");
    grid.command("put dump --trust-pipe").feed(&b"good"[..]).succeeds();
    grid
}

#[track_caller]
fn assert_only_the_good_dump(grid: &Grid) {
    assert_eq!(grid.versions("dump"), [1]);
    assert_eq!(grid.run("get dump").succeeds().stdout, b"good");
}

#[test]
fn the_output_of_a_command_is_stored_only_if_it_succeeds() {
    let grid = grid_with_a_good_dump();
    let large = data(recipe(1, 40 * MIB));
    fs::write(grid.path("large"), &large).unwrap();
    for script in [
        "exit 3",
        "echo half; exit 1",
        "cat large; exit 75",
        "cat large; kill -9 $$",
        "echo half; exec >&-; sleep 1; false",
    ] {
        let put = grid.command("put dump --replace --allow-empty -- sh -c").argument(script);
        assert!(put.run().exits(1).stderr.contains("sh failed"), "{script}");
    }
    grid.run("put dump --replace -- no-such-program").exits(1);
    grid.run("put dump --replace -- true").exits(1);
    grid.run("put dump large -- true").exits(2);
    grid.run("put dump --replace --").exits(1);
    assert_only_the_good_dump(&grid);

    assert_eq!(grid.run("put dump --replace --json -- cat large").json()["bytes"], large.len());
    assert!(grid.run("get dump").succeeds().stdout == large);
    assert_eq!(grid.versions("dump"), [2]);
    let passed_on = grid.command("put dump -- sh -c").argument("echo aside >&2; cat").feed(&b"typed"[..]);
    assert!(passed_on.succeeds().stderr.contains("aside"));
    assert_eq!(grid.run("get dump").succeeds().stdout, b"typed");
}

#[test]
fn a_signal_stores_nothing_and_ends_the_command() {
    let grid = grid_with_a_good_dump();
    for signal in [Signal::SIGINT, Signal::SIGTERM, Signal::SIGKILL] {
        // It even exits 0 when it is told to stop.
        let script = format!(
            "trap 'touch {signal}.ended; exit 0' TERM; echo half; touch {signal}.began; while sleep 0.1; do :; done"
        );
        // A suite that runs in the background would pass on its disregard of SIGINT.
        let mut put = std::process::Command::new("env");
        put.args([
            "--default-signal",
            env!("CARGO_BIN_EXE_gridvault"),
            "put",
            "dump",
            "--replace",
            "--",
            "sh",
            "-c",
            &script,
        ]);
        let mut put = put.env("GRIDVAULT_CONFIG", "grid/client.toml").current_dir(grid.path("")).spawn().unwrap();
        wait_until("the command has begun", || {
            grid.path(&format!("{signal}.began")).exists() || put.try_wait().unwrap().is_some()
        });
        assert!(put.try_wait().unwrap().is_none());
        send(put.id(), signal);
        assert!(!put.wait().unwrap().success());
        wait_until("the command has ended", || grid.path(&format!("{signal}.ended")).exists());
    }
    assert_only_the_good_dump(&grid);
}

#[test]
fn nothing_is_not_stored_on_top_of_something_unasked() {
    let grid = grid_with_a_good_dump();
    fs::write(grid.path("empty"), "").unwrap();
    fs::create_dir_all(grid.path("mount")).unwrap();
    fs::create_dir_all(grid.path("excluded/all")).unwrap();
    for line in [
        "put dump",
        "put new",
        "put dump empty",
        "backup dump mount",
        "backup new mount",
        "backup dump excluded --exclude *",
    ] {
        for flag in ["", "--replace"] {
            assert!(grid.run(&format!("{line} {flag}")).exits(1).stderr.contains("--allow-empty"));
        }
    }
    assert_only_the_good_dump(&grid);

    for line in
        ["put new --allow-empty", "put new", "put dump --allow-empty", "put dump", "backup dump mount --allow-empty"]
    {
        grid.run(line).succeeds();
    }
}

#[test]
fn a_closed_stdin_or_stdout_is_an_error() {
    let grid = grid_with_a_good_dump();
    for line in ["put new <&-", "put dump --replace --allow-empty <&-", "put new /dev/stdin <&-"] {
        grid.shell(&format!("gridvault {line}")).exits(1);
    }
    assert_only_the_good_dump(&grid);
    assert_eq!(grid.versions("new"), [0u64; 0]);

    let printing = [
        "get dump",
        "get dump /dev/stdout",
        "ls",
        "status --json",
        "token list",
        "budget",
        "s3 env",
        "expire dump --keep-last 1",
        "local ls --dir grid",
        "completions bash",
        "bench stream --seed 1 --size 1KiB",
    ];
    for line in printing {
        for unwritable in [">&-", "1</dev/null", ">/dev/full"] {
            grid.shell(&format!("gridvault {line} {unwritable}")).exits(1);
        }
        grid.shell(&format!("gridvault {line} 1<>/dev/null")).succeeds();
    }
    for line in
        ["get dump /proc/self/fd/1 >&-", "--help >&-", "--version >/dev/full", "token create lost --role read >&-"]
    {
        grid.shell(&format!("gridvault {line}")).exits(1);
    }
    assert!(!grid.run("token list").succeeds().text().contains("lost"));
    // What needs neither may do without.
    grid.shell("gridvault get dump out <&- >&- 2>&- && gridvault put dump -- cat out <&- >&- 2>&-").succeeds();
    assert_eq!(grid.run("get dump --version 2").succeeds().stdout, b"good");
}

/// Root could read any file, so it gives that right up.
fn back_up_as_a_user(grid: &Grid, flags: &str) -> Outcome {
    let without_rights = "setpriv --bounding-set -dac_override,-dac_read_search --inh-caps -all";
    let launcher = if rustix::process::geteuid().is_root() { without_rights } else { "" };
    grid.shell(&format!("{launcher} gridvault backup home in {flags}"))
}

#[test]
fn an_incomplete_directory_is_marked_everywhere_and_is_never_the_one_to_keep() {
    let grid = Grid::up("");
    for name in ["in/open/letter", "in/open/secret", "in/vault/gold", "in/other/note"] {
        fs::create_dir_all(grid.path(name).parent().unwrap()).unwrap();
        fs::write(grid.path(name), name).unwrap();
    }
    let set_mode = |mode| {
        for name in ["in/open/secret", "in/vault"] {
            fs::set_permissions(grid.path(name), Permissions::from_mode(mode)).unwrap();
        }
    };
    back_up_as_a_user(&grid, "").succeeds();
    set_mode(0);
    for flags in ["", "", "--replace"] {
        back_up_as_a_user(&grid, flags).exits(1);
    }
    set_mode(0o700);

    let roots = grid.run("ls --versions --json").json_lines();
    assert_eq!(Vec::from_iter(roots.iter().map(|root| &root["incomplete"])), [false, true, true]);
    assert!(grid.run("ls").succeeds().text().contains("incomplete"));
    let files = grid.run("files home --json").json_lines();
    let missing = files.iter().filter(|file| file["type"] == "missing").map(|file| &file["path"]);
    assert_eq!(Vec::from_iter(missing), ["open/secret", "vault"]);
    assert!(grid.run("files home other").succeeds().stderr.contains("incomplete"));
    for line in ["verify home", "verify"] {
        assert!(grid.run(line).exits(1).text().contains("home version 3 (incomplete)"));
    }
    grid.run("verify home --version 1").succeeds();

    let said = grid.run("restore home out").exits(1).stderr;
    assert!(said.contains("open/secret") && said.contains("vault"), "{said}");
    assert!(grid.path("out/open/letter").exists());
    fs::set_permissions(grid.path("out/vault"), Permissions::from_mode(0o700)).unwrap();
    for (path, code) in
        [("open", 1), ("open/secret", 1), ("vault/gold", 1), ("open/letter", 0), ("other", 0), ("absent", 3)]
    {
        let said = grid.run(&format!("restore home part {path}")).exits(code).stderr;
        assert!(said.contains("incomplete"), "{said}");
    }

    for rule in ["--keep-last 1", "--keep-daily 1 --together"] {
        grid.run(&format!("expire home {rule}")).succeeds();
        assert_eq!(grid.versions("home"), [1, 3]);
    }
    // The next backup builds on the incomplete one, and reads what that lacks.
    grid.run("backup home in").succeeds();
    grid.run("expire home --keep-last 1").succeeds();
    assert_eq!(grid.versions("home"), [4]);
    grid.run("restore home whole").succeeds();
    assert!(grid.path("whole/vault/gold").exists() && grid.path("whole/open/secret").exists());
    grid.run("verify").succeeds();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn any_writer_can_mark_its_stream_as_incomplete() {
    let (grid, key) = (grid_with_a_good_dump(), "dump".parse().unwrap());
    let (host, gateway) = (gridvault_os::OsHost::current(), Arc::new(grid.gateway()));
    let client = Client::new(host, vec![grid.endpoint()], move |_| Ok(gateway.clone()), Options::default());
    let put = async |replace| {
        let omission = Piece::Findings(Findings { has_omissions: true, ..Findings::default() }.into());
        let pieces = futures::stream::iter([Piece::Data("half".into()), omission].map(Ok));
        client.put_pieces(&key, pieces, PutOptions { replace, ..PutOptions::default() }).await
    };
    assert!(put(true).await.is_err());
    assert_only_the_good_dump(&grid);
    assert!(put(false).await.unwrap().root.is_incomplete());
    assert_eq!(grid.run("get dump").exits(1).stdout, b"half");
    grid.run("verify dump").exits(1);
}

#[test]
fn a_tree_of_empty_mount_points_does_not_replace_one_with_files() {
    let grid = Grid::up("");
    fs::create_dir_all(grid.path("srv/data")).unwrap();
    for _ in 0..2 {
        grid.run("backup srv srv --replace").exits(1);
        grid.run("backup srv srv --replace --allow-empty").succeeds();
    }
    fs::write(grid.path("srv/data/ledger"), "good").unwrap();
    grid.run("backup srv srv --replace").succeeds();
    fs::remove_file(grid.path("srv/data/ledger")).unwrap();
    for flags in ["", "--replace", "--replace --read-all"] {
        assert!(grid.run(&format!("backup srv srv {flags}")).exits(1).stderr.contains("--allow-empty"));
    }
    grid.run("backup srv/2027-01-04 srv").exits(1);
    assert_eq!(grid.versions("srv"), [3]);
    grid.run("backup srv srv --allow-empty").succeeds();
}

#[test]
fn a_file_that_is_cut_short_while_it_is_read_is_not_stored() {
    let grid = grid_with_a_good_dump();
    let nodes = grid.names("node");
    // A large file is read by several threads, and a small one as a stream.
    for bytes in [8 * MIB, 64 << 30] {
        let file = fs::File::create(grid.path("file")).unwrap();
        file.set_len(bytes).unwrap();
        // Without a gateway it opens the file, and then waits.
        grid.kill(&nodes);
        let mut put = grid.command("put dump file --replace").spawn();
        let mut said = BufReader::new(put.stderr.take().unwrap()).lines().map(Result::unwrap);
        assert!(said.any(|line| line.starts_with("Waiting for the grid")));
        file.set_len(MIB).unwrap();
        grid.start(&nodes);
        assert!(said.any(|line| line.contains("has shrunk")));
        assert_eq!(put.wait().unwrap().code(), Some(1));
    }
    assert_only_the_good_dump(&grid);
}

#[test]
fn an_empty_night_with_a_key_of_its_own_is_never_the_one_to_keep() {
    let grid = Grid::up("");
    grid.command("put db/monday --trust-pipe").feed(&b"good"[..]).succeeds();
    grid.run("put db/tuesday --allow-empty").succeeds();
    grid.run("expire db --together --keep-last 1").succeeds();
    assert_eq!(grid.run("get db/monday").succeeds().stdout, b"good");
}

#[test]
fn a_tree_without_files_is_never_the_one_to_keep() {
    let grid = Grid::up("");
    grid.shell("mkdir -p good/data empty/data; echo 1 >good/data/ledger").succeeds();
    for (night, tree) in (1..).zip(["good", "good", "empty", "empty", "empty"]) {
        for key in ["srv".into(), format!("nights/{night}")] {
            grid.run(&format!("backup {key} {tree} --allow-empty")).succeeds();
        }
    }
    grid.run("expire srv --keep-last 1").succeeds();
    assert_eq!(grid.versions("srv"), [2, 5]);
    grid.run("expire nights --together --keep-last 1").succeeds();
    assert_eq!([1, 2, 3, 4, 5].map(|night| grid.versions(&format!("nights/{night}")).len()), [0, 1, 0, 0, 1]);
}

#[test]
fn a_time_that_cannot_be_does_not_cost_the_other_files() {
    let grid = Grid::up("");
    fs::create_dir_all(grid.path("in")).unwrap();
    fs::write(grid.path("in/odd"), "odd").unwrap();
    let script = "mkfs.ext4 -q -I 256 -d in image 8M; debugfs -w -R 'sif odd mtime_extra 0xfffffffc' image
                  mount -o loop image in; gridvault backup home in";
    let Some(backup) = grid.shell_with_mounts(script) else { return };
    assert!(backup.succeeds().stderr.contains("warning"));
    grid.run("restore home out").succeeds();
    assert_eq!(fs::read(grid.path("out/odd")).unwrap(), b"odd");
}

#[test]
fn healing_an_old_version_adds_no_new_one() {
    let grid = Grid::up("");
    fs::create_dir(grid.path("in")).unwrap();
    for (night, bytes) in [(1, 8 * MIB), (2, 1000), (3, 8 * MIB)] {
        fs::write(grid.path(&format!("night{night}")), data(recipe(night, bytes))).unwrap();
        grid.run(&format!("put db night{night}")).succeeds();
    }
    for night in 1..=3 {
        assert_eq!(grid.run(&format!("put db night{night} --base-version {night} --json")).json()["version"], night);
    }
    grid.run("put db night2 --base-version 1").exits(1);
    grid.run("put db night3 --base-version 1").exits(1);
    grid.run("put db night1 --base db --base-version 1 --replace").exits(1);
    grid.run("put db night1 --base-version 4").exits(3);
    grid.run("put copy night1 --base db --base-version 1").succeeds();
    assert_eq!([grid.versions("db"), grid.versions("copy")], [vec![1, 2, 3], vec![1]]);

    fs::write(grid.path("in/letter"), "old").unwrap();
    grid.run("backup home in").succeeds();
    grid.run("backup home in --base-version 1").succeeds();
    fs::write(grid.path("in/letter"), "new").unwrap();
    grid.run("backup home in --base-version 1").exits(1);
    assert_eq!(grid.versions("home"), [1]);
}

#[test]
fn wrong_clocks_never_expire_the_newest_backups() {
    let grid = Grid::up("--nodes 12");
    let library = format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH);
    // The names are in no order, so that they say nothing.
    let nights = [("+365d", ["q", "c"]), ("+0", ["x", "a"]), ("-365d", ["m", "b"]), ("-300d", ["z", "d"])];
    for (error, names) in nights {
        grid.local("down").succeeds();
        let clocks = format!("LD_PRELOAD={library} FAKETIME={error} FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1");
        grid.shell(&format!("{clocks} gridvault local up --dir grid")).succeeds();
        for name in names {
            grid.command(&format!("put db/{name} --trust-pipe")).feed(name.as_bytes()).succeeds();
        }
        let said = grid.run("expire db --together --keep-last 2").succeeds().stderr;
        assert_eq!(said.contains("Check the clocks"), error != "+365d", "{said}");
        names.iter().for_each(|name| assert_eq!(grid.versions(&format!("db/{name}")), [1], "{name} at {error}"));
    }
    assert_eq!(grid.versions("db/m"), [0u64; 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_backup_that_records_no_order_expires_only_if_its_date_is_trusted() {
    let grid = Grid::up("");
    grid.command("put source --trust-pipe").feed(&b"dump"[..]).succeeds();
    let gateway = grid.gateway();
    let source = gateway.look_up("source".parse().unwrap(), None).await.unwrap();
    for night in 1..=2 {
        let receipt =
            gateway.query(vec![source.address], QueryIntent::Find).await.unwrap()[0].receipt().copied().unwrap();
        let retain = Retention::of(receipt);
        gateway
            .commit(
                Vec::new(),
                RootRequest::new(RequestId([night; 16]), receipt.epoch, format!("db/{night}").parse().unwrap(), retain),
                &|| true,
            )
            .await
            .unwrap();
    }
    let left = || [1, 2].map(|night| grid.versions(&format!("db/{night}")).len());
    let said = grid.run("expire db --together --keep-last 1").succeeds().stderr;
    assert!(said.contains("--trust-dates") && left() == [1, 1], "{said}");
    grid.run("expire db --together --keep-last 1 --trust-dates").succeeds();
    assert_eq!(left(), [0, 1]);
}

#[test]
fn a_version_that_has_lost_blocks_is_never_the_one_to_keep() {
    // The hundreds of leaves of the second version cannot all miss the supernode that is struck.
    let grid = Grid::up("--placement exact");
    let put =
        |content: Vec<u8>| drop(grid.command("put dump --trust-pipe").feed(std::io::Cursor::new(content)).succeeds());
    [b"good".into(), b"good".into(), data(recipe(1, 32 * MIB))].into_iter().for_each(put);
    let lost = &grid.peers(0)[..4];
    grid.kill(lost);
    wait_until("the loss is seen", || grid.status().health == Health::Unavailable);
    lost.iter().for_each(|node| drop(grid.run(&format!("node forget {node} --accept-data-loss")).succeeds()));
    wait_until("the grid has moved on without them", || grid.status().writable);
    // The only block of the small versions may have been struck too. This heals it.
    grid.command("put other --trust-pipe").feed(&b"good"[..]).succeeds();
    grid.run("verify dump").exits(1);

    assert!(grid.run("expire dump --keep-last 1").succeeds().stderr.contains("version 3 is not whole"));
    assert_eq!(grid.versions("dump"), [2, 3]);
    assert_eq!(grid.run("get dump --version 2").succeeds().stdout, b"good");
}

#[test]
fn a_loss_that_no_coordinator_has_heard_of_costs_no_whole_version() {
    let grid = Grid::up("--nodes 12 --slots-per-node 1");
    grid.command("put dump --trust-pipe").feed(&b"good"[..]).succeeds();
    grid.back_up("dump", recipe(1, 8 * MIB));
    // A restart first, so that what is read comes from the disks.
    grid.kill_all();
    grid.up_again();
    grid.settle();
    let rotting = grid.peers(0);
    grid.kill(&grid.names("coordinator"));
    rotting[..4].iter().for_each(|node| rot(&grid.folder_of(node).join("disk-1/chains"), 200_000, 1000));
    // Only a coordinator can say that no drive with the lost fragments has come back.
    let doubt = grid.run("verify dump --version 2 --timeout 5s").exits(75);
    assert!(doubt.stdout.is_empty(), "{}", doubt.text());
    wait_until("the leaders know of the loss", || grid.status().lost_blocks > 0);

    assert!(grid.run("expire dump --keep-last 1").succeeds().stderr.contains("version 2 is not whole"));
    assert_eq!(grid.run("get dump --version 1").succeeds().stdout, b"good");
    grid.start(&grid.names("coordinator"));
    grid.run("verify dump --version 2").exits(1);
}

#[test]
fn a_restore_to_an_open_file_is_refused_and_one_into_an_open_folder_replaces_the_file() {
    let grid = grid_with_a_good_dump();
    for name in ["/dev/fd/3", "/proc/self/fd/3"] {
        assert!(grid.shell(&format!("gridvault get dump {name} 3>>out")).exits(1).stderr.contains("redirect stdout"));
    }
    let script = "echo -n old >out; ln out was; gridvault get dump /dev/fd/3/out 3<. && cat out was";
    assert_eq!(grid.shell(script).succeeds().stdout, b"goodold");
}

#[test]
fn a_restore_goes_to_the_current_folder_though_its_name_leads_elsewhere() {
    let script = "mkdir under; cd under; mount -t tmpfs none $PWD; echo -n other >$PWD/out
                  gridvault get dump out; cat out $PWD/out";
    if let Some(restored) = grid_with_a_good_dump().shell_with_mounts(script) {
        assert_eq!(restored.succeeds().stdout, b"goodother");
    }
}

#[test]
fn an_empty_dump_is_refused_whatever_form_its_key_has_unless_that_key_was_empty_before() {
    let script = r#"
        for nights in 'a/2027-01-04 a/2027-01-05' 'b/270104 b/270105' 'c/night-9 c/night-10' 'd/alpha d/beta'; do
            read -r first second <<<$nights
            echo dump | gridvault put $first; true | gridvault put $second || echo $?
            true | gridvault put $second --allow-empty; true | gridvault put $second
        done
        gridvault ls --versions --json | wc -l"#;
    crate::odd_files::assert_prints(script, "1 1 1 1 12");
}
