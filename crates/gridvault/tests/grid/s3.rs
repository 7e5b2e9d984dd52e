//! Debian's S3 tools, unchanged, against the endpoint of a local grid.

mod abandoned;
mod clocks;
mod copied;
mod erased;
mod late;
mod lifecycle;
mod locked;
mod logged;
mod mirrored_at_random;
mod overtaken;
mod unordered;

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::{Child, Command},
    sync::{
        Arc, Barrier,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use async_trait::async_trait;
use futures::future::BoxFuture;
use gridvault_api::{
    self as api, AdminApi, Amendment, BlockApi, Grant, Key, QueryIntent, RequestId, Retention, Role, RootRequest, Token,
};
use gridvault_block::{Address, Block, Epoch, Receipt};
use gridvault_client::{Client, Options};
use gridvault_grpc::{ClientConfig, Remote, Traffic};
use gridvault_os::OsHost;
use gridvault_platform::{Host, Job, ProcessUsage};
use gridvault_tls::{Acceptor, Credentials};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tempfile::NamedTempFile;
use tokio::runtime::Runtime;

use crate::harness::{Grid, MIB, data, logged_address, recipe, rot, wait_until};

/// A shell in the grid's folder, with `s3.env` and what each tool needs to make use of it.
#[derive(Clone)]
struct Shell<'a> {
    grid: &'a Grid,
    variables: BTreeMap<String, String>,
}

const PRELUDE: &str = r#"
    set -euo pipefail
    export AWS_DEFAULT_REGION=$AWS_REGION RESTIC_PASSWORD=secret RESTIC_REPOSITORY=s3:$AWS_ENDPOINT_URL/restic
    export RCLONE_S3_PROVIDER=Other RCLONE_S3_ENV_AUTH=true RCLONE_S3_ENDPOINT=$AWS_ENDPOINT_URL
    aws() { /usr/bin/aws --endpoint-url "$AWS_ENDPOINT_URL" "$@"; }
    gridvault() { "$GRIDVAULT" "$@"; }
    boto3_tests() { /usr/bin/python3 -B -W ignore -m unittest discover -s "$TESTS" "$@"; }
"#;

impl<'a> Shell<'a> {
    fn new(grid: &'a Grid) -> Self {
        let text = fs::read_to_string(grid.path("grid/s3.env")).unwrap();
        let lines = text.lines().map(|line| line.split_once('=').unwrap());
        let shell = Self { grid, variables: lines.map(|(name, value)| (name.into(), value.into())).collect() };
        shell
            .with("PATH", "/usr/bin:/bin")
            .with("AWS_EC2_METADATA_DISABLED", "true")
            .with("HOME", grid.path(""))
            .with("GRIDVAULT", env!("CARGO_BIN_EXE_gridvault"))
            .with("GRIDVAULT_CONFIG", grid.path("grid/client.toml"))
            .with("TESTS", Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/s3"))
    }

    fn with(mut self, name: &str, value: impl AsRef<Path>) -> Self {
        self.variables.insert(name.into(), value.as_ref().to_str().unwrap().into());
        self
    }

    #[track_caller]
    fn run(&self, script: &str) -> String {
        let mut bash = Command::new("timeout");
        bash.args(["600", "bash", "-c", &format!("{PRELUDE}{script}")]).env_clear().envs(&self.variables);
        let output = bash.current_dir(self.grid.path("")).output().unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|text| String::from_utf8_lossy(&text).into_owned());
        assert!(output.status.success(), "{script}\n{stdout}\n{stderr}");
        stdout
    }
}

/// An endpoint besides the grid's own, with TLS, and its log.
struct Second(Child, PathBuf);

impl Second {
    fn start<'a>(grid: &'a Grid, flags: &str) -> (Self, Shell<'a>) {
        Self::start_with(grid, flags, &[])
    }

    /// `error` is how wrong its clock is. Beyond a quarter of an hour, it refuses every signature.
    fn start_with_clock<'a>(grid: &'a Grid, flags: &str, error: &str) -> (Self, Shell<'a>) {
        let clock = [("LD_PRELOAD", &*faketime()), ("FAKETIME", error), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")];
        Self::start_with(grid, flags, &clock)
    }

    fn start_with<'a>(grid: &'a Grid, flags: &str, variables: &[(&str, &str)]) -> (Self, Shell<'a>) {
        let gateway = grid.endpoint();
        let mut command = Command::new(env!("CARGO_BIN_EXE_gridvault"));
        let line = format!("s3 run --listen 127.0.0.1:0 --gateway {gateway} --credentials grid/config/node-01 {flags}");
        command.args(line.split_whitespace()).args(["--end-with", "grid"]).current_dir(grid.path(""));
        command.envs(variables.iter().copied());
        let (file, log) = NamedTempFile::with_suffix_in(".log", grid.path("")).unwrap().keep().unwrap();
        let second = Self(command.stderr(file).spawn().unwrap(), log);
        let address = logged_address(&second.1, "the S3 endpoint is listening");
        let shell = Shell::new(grid).with("AWS_ENDPOINT_URL", format!("https://{address}"));
        (second, shell.with("AWS_CA_BUNDLE", grid.path("grid/authority/authority.pem")))
    }
}

impl Drop for Second {
    fn drop(&mut self) {
        // libfaketime would leave files behind if it were killed outright.
        let _ = kill(Pid::from_raw(self.0.id() as i32), Signal::SIGTERM);
        let _ = self.0.wait();
    }
}

fn faketime() -> String {
    format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH)
}

/// An endpoint in the test's own process, whose clients the test makes.
fn serve_in_process<'a>(grid: &'a Grid, runtime: &Runtime, connect: gridvault_s3::Connect) -> Shell<'a> {
    serve_and_sweep(grid, runtime, connect, Duration::from_secs(3600))
}

fn serve_and_sweep<'a>(
    grid: &'a Grid,
    runtime: &Runtime,
    connect: gridvault_s3::Connect,
    abandon_after: Duration,
) -> Shell<'a> {
    let token = ClientConfig::read(&grid.path("grid/client.toml")).unwrap().token;
    let endpoint = gridvault_s3::Endpoint {
        token_key: Credentials::load(&grid.path("grid/config/node-01")).unwrap().token_key().clone(),
        connect,
        grid: Arc::new(token.unwrap().stated_grid().unwrap().into()),
        grid_level: Arc::new(api::Level::NEWEST.0.into()),
        tls: Acceptor::default(),
        memory_bytes: 64 * MIB,
        abandon_after,
        dns_name: None,
        certified_names: Vec::new(),
    };
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let shell = Shell::new(grid).with("AWS_ENDPOINT_URL", format!("http://{}", listener.local_addr().unwrap()));
    runtime.spawn(endpoint.serve(listener));
    shell
}

/// An endpoint that stops just before its first call with a grant that `stops_at` chooses. It waits at the barrier once
/// to say that it has stopped, and once more before it goes on.
fn serve_with_a_stop<'a>(grid: &'a Grid, runtime: &Runtime, stops_at: fn(&Grant) -> bool) -> (Shell<'a>, Arc<Barrier>) {
    let (stop, has_stopped) = (Arc::new(Barrier::new(2)), Arc::new(AtomicBool::new(false)));
    let (stopping, config) = (stop.clone(), ClientConfig::read(&grid.path("grid/client.toml")).unwrap());
    let host = runtime.block_on(async { OsHost::current() });
    let connect = move |token: Token| {
        let stops = Token::stated_grant(&token.id).is_ok_and(|grant| stops_at(&grant));
        let pass = ClientConfig { token: Some(token), ..config.clone() }.credentials().unwrap();
        let (stop, has_stopped) = (stopping.clone(), has_stopped.clone());
        let remote = move |to: &str| {
            if stops && !has_stopped.swap(true, SeqCst) {
                tokio::task::block_in_place(|| _ = (stop.wait(), stop.wait()));
            }
            Ok(Arc::new(Remote::new(to, &pass, Arc::default())?) as _)
        };
        Client::new(host.clone(), config.gateways.clone(), remote, Options::default())
    };
    (serve_in_process(grid, runtime, Box::new(connect)), stop)
}

fn is_for_objects(grant: &Grant) -> bool {
    grant.role == Role::Write && grant.prefix.is_empty()
}

#[test]
fn boto3_gets_the_answers_that_s3_gives() {
    let grid = Grid::up("");
    let (plain, (_second, secure)) = (Shell::new(&grid), Second::start(&grid, ""));
    thread::scope(|scope| {
        scope.spawn(|| plain.run("boto3_tests"));
        // Only over TLS does it leave the body unsigned, and send its checksum in a trailer.
        scope.spawn(|| secure.run("boto3_tests -k checksums -k every_size"));
    });
}

#[test]
fn an_endpoint_obeys_only_what_was_signed_and_keeps_to_its_limits() {
    let grid = Grid::up("");
    thread::scope(|scope| {
        for (flag, scheme) in [("", "https"), ("--plain", "http")] {
            let (second, shell) = Second::start(&grid, &format!("--memory 64MiB --dns-name s3.test {flag}"));
            let url = shell.variables["AWS_ENDPOINT_URL"].replace("https", scheme);
            let shell = shell.with("AWS_ENDPOINT_URL", url).with("ENDPOINT_PID", second.0.id().to_string());
            scope.spawn(move || (shell.run("boto3_tests -p limits.py"), drop(second)));
        }
    });
}

const TOOLS: [&str; 4] = [
    "aws s3 mb s3://aws
     aws s3 sync files s3://aws/a
     aws s3 cp s3://aws/a/large s3://aws/copy
     gridvault get aws/copy | cmp - files/large
     aws s3 sync s3://aws/a aws && diff -r files aws
     aws s3 rb --force s3://aws",
    "rclone() { command rclone --s3-upload-cutoff 6M --retries 1 \"$@\"; }
     rclone sync files :s3:rclone/a
     rclone check files :s3:rclone/a
     rclone move :s3:rclone/a :s3:rclone/b
     rclone copy :s3:rclone/b rclone && diff -r files rclone
     rclone purge :s3:rclone",
    "restic init
     head -c 3000000 /dev/urandom | restic backup --stdin
     restic backup files
     restic forget --keep-last 1 --group-by ''
     restic prune --max-unused 0
     restic check --read-data
     restic restore latest --target restic && diff -r files restic/files",
    "boto3_tests -k Multipart -k exactly_one_wins",
];

#[test]
fn awscli_rclone_restic_and_boto3_work_while_nodes_are_killed() {
    let grid = Grid::up("--epoch-every 2s");
    fs::create_dir_all(grid.path("files/a folder")).unwrap();
    fs::write(grid.path("files/large"), data(recipe(0, 30 * MIB))).unwrap();
    for number in 1..30 {
        fs::write(grid.path(&format!("files/a folder/{number}+ü")), data(recipe(number, number << 12))).unwrap();
    }
    let shell = Shell::new(&grid);
    thread::scope(|scope| {
        let tools = TOOLS.map(|script| scope.spawn(|| shell.run(script)));
        // One node after another, for as long as they run. So leaders die, and the endpoint's gateways too.
        for node in grid.names("node").chunks(1).cycle() {
            grid.kill(node);
            grid.back_up("between", recipe(99, MIB));
            grid.start(node);
            grid.settle();
            if tools.iter().all(|tool| tool.is_finished()) {
                break;
            }
        }
    });
}

#[test]
fn a_later_night_makes_few_calls_and_stores_little_whether_it_is_put_whole_or_in_parts() {
    let grid = Grid::up("--placement grouped --slots-per-node 48");
    let (runtime, traffic) = (Runtime::new().unwrap(), Arc::<Traffic>::default());
    let config = ClientConfig::read(&grid.path("grid/client.toml")).unwrap();
    let (host, counted) = (runtime.block_on(async { OsHost::current() }), traffic.clone());
    let connect = move |token: Token| {
        let pass = ClientConfig { token: Some(token), ..config.clone() }.credentials().unwrap();
        let traffic = counted.clone();
        let connect = move |to: &str| Ok(Arc::new(Remote::new(to, &pass, traffic.clone())?) as _);
        Client::new(host.clone(), config.gateways.clone(), connect, Options::default())
    };
    let shell = serve_in_process(&grid, &runtime, Box::new(connect));
    shell.run("aws s3 mb s3://dumps");
    let mut dump = data(recipe(0, 96 * MIB));
    let mut night = |command: &str| {
        // An insertion, so that every part begins elsewhere than last night's.
        dump.splice(1000..1000, vec![7; 100_000]);
        fs::write(grid.path("dump"), &dump).unwrap();
        let (calls, stored_bytes) = (traffic.leader_calls(), grid.status().compressed_bytes);
        shell.run(command);
        let calls = traffic.leader_calls() - calls;
        grid.run("gc").succeeds();
        (calls, grid.status().compressed_bytes - stored_bytes)
    };
    night("aws s3 cp dump s3://dumps/2026-12-30");
    for (command, most_calls) in [
        ("aws s3 cp dump s3://dumps/2026-12-31", 750),
        ("aws s3api put-object --bucket dumps --key 2027-01-01 --body dump", 60),
        ("aws s3api copy-object --bucket dumps --key 2027-01-02 --copy-source dumps/2027-01-01", 10),
        ("aws s3 rm s3://dumps/2027-01-01; aws s3 cp dump s3://dumps/2027-01-03", 750),
    ] {
        let (calls, new_bytes) = night(command);
        assert!(calls < most_calls && new_bytes < MIB / 2, "{command}: {calls} calls, {new_bytes} bytes");
    }
    shell.run("gridvault get dumps/2027-01-03 | cmp - dump");
}

#[test]
fn any_endpoint_carries_an_upload_on_and_one_that_is_abandoned_is_collected() {
    let grid = Grid::up("");
    let first = Shell::new(&grid);
    let begin = |key: &str| {
        fs::write(grid.path(key), data(recipe(key.len() as u64, 8 * MIB))).unwrap();
        first.run(&format!(
            "id=$(aws s3api create-multipart-upload --bucket uploads --key {key} --query UploadId --output text)
             aws s3api upload-part --bucket uploads --key {key} --upload-id $id --part-number 1 --body {key} >{key}.part
             echo -n $id"
        ))
    };
    first.run("gridvault put uploads/first --allow-empty </dev/null");
    let id = begin("finished");
    let (second, shell) = Second::start(&grid, "");
    shell.run(&format!(
        r#"parts="Parts=[{{PartNumber=1,ETag=$(md5sum <finished | cut -c-32)}}]"
           aws s3api complete-multipart-upload --bucket uploads --key finished --upload-id {id} --multipart-upload $parts
           gridvault get uploads/finished | cmp - finished
           gridvault rm uploads/finished"#
    ));
    drop(second);

    begin("abandoned");
    let _sweeper = Second::start(&grid, "--abandon-after 1s");
    wait_until("the upload is deleted", || grid.run("ls .gridvault/").succeeds().stdout.is_empty());
    grid.run("gc").succeeds();
    assert!(grid.status().blocks <= 1);
}

#[test]
fn an_endpoint_whose_clock_is_fast_lifts_no_governance() {
    let grid = Grid::up("");
    let honest = Shell::new(&grid);
    let version = honest.run(
        "aws s3api create-bucket --bucket governed --object-lock-enabled-for-bucket >/dev/null
         aws s3api put-object --bucket governed --key a --query VersionId --output text \\
             --object-lock-mode GOVERNANCE --object-lock-retain-until-date $(date -Iseconds -d '10 minutes')",
    );
    let (_second, fast) = Second::start_with_clock(&grid, "", "+13m");
    fast.with("VERSION", version.trim()).run(
        r#"refused() { grep "$1" <(aws s3api "${@:2}" --bucket governed --key a 2>&1); }
           refused 'in the future' put-object-retention \
               --retention Mode=GOVERNANCE,RetainUntilDate=$(date -Iseconds -d '1 minute ago')
           refused AccessDenied put-object-retention \
               --retention Mode=GOVERNANCE,RetainUntilDate=$(date -Iseconds -d '5 minutes')
           refused AccessDenied put-object-retention --retention {}
           refused AccessDenied delete-object --version-id $VERSION"#,
    );
    grid.run("rm governed/a").exits(77);
}

#[test]
fn retention_goes_by_the_grids_time_whatever_the_endpoints_clock_says() {
    let grid = Grid::up("");
    Shell::new(&grid).run(
        "umask 077; gridvault token create brief --role write --longest-lock 5m >brief.toml
         aws s3api create-bucket --bucket plain --object-lock-enabled-for-bucket
         aws s3api put-object --bucket plain --key a
         aws s3api create-bucket --bucket governed --object-lock-enabled-for-bucket
         aws s3api put-object-lock-configuration --bucket governed --object-lock-configuration \
             'ObjectLockEnabled=Enabled,Rule={DefaultRetention={Mode=GOVERNANCE,Days=1}}'",
    );
    let (second, slow) = Second::start_with_clock(&grid, "", "-10m");
    slow.run(
        r#"earliest=$(date +%s -d '24 hours')
           aws s3api put-object --bucket governed --key a
           until=$(aws s3api head-object --bucket governed --key a --query ObjectLockRetainUntilDate --output text)
           (( $(date +%s -d $until) >= earliest ))
           past="--object-lock-mode COMPLIANCE --object-lock-retain-until-date $(date -Iseconds -d '1 minute ago')"
           for call in put-object create-multipart-upload 'copy-object --copy-source plain/a'; do
               grep 'in the future' <(aws s3api $call --bucket plain --key b $past 2>&1)
           done"#,
    );
    drop(second);
    let (_second, fast) = Second::start_with_clock(&grid, "", "+13m");
    fast.run(
        r#"export $(gridvault s3 env --config brief.toml | grep KEY)
           refused() { grep 'may lock for' <(aws s3api "$@" --bucket plain --key a 2>&1); }
           late=$(date -Iseconds -d '17 minutes')
           refused put-object --object-lock-legal-hold-status ON \
               --object-lock-mode COMPLIANCE --object-lock-retain-until-date $late
           refused put-object-retention --retention Mode=GOVERNANCE,RetainUntilDate=$late
           aws s3api put-object-retention --bucket plain --key a \
               --retention Mode=GOVERNANCE,RetainUntilDate=$(date -Iseconds -d '4 minutes')"#,
    );
}

#[test]
fn an_endpoint_whose_clock_is_fast_sweeps_no_live_upload_away() {
    let grid = Grid::up("");
    let shell = Shell::new(&grid);
    // A sweep deletes parts without an upload last, so this one shows when a sweep is over.
    let id = shell.run(
        r"aws s3 mb s3://live >/dev/null
          gridvault put $'.gridvault/s3/parts/live/orphan\001id/00001' --allow-empty </dev/null >/dev/null
          aws s3api create-multipart-upload --bucket live --key a --query UploadId --output text",
    );
    let _sweeper = Second::start_with_clock(&grid, "--abandon-after 60s", "+8d");
    let send_a_part =
        || shell.run(&format!("aws s3api upload-part --bucket live --key a --part-number 1 --upload-id {id}"));
    wait_until("a sweep is over", || {
        send_a_part();
        grid.run("ls .gridvault/s3/parts/live/orphan").succeeds().stdout.is_empty()
    });
    send_a_part();
}

#[test]
fn wrong_clocks_never_expire_the_newest_objects() {
    let grid = Grid::up("--nodes 12");
    let shell = Shell::new(&grid);
    let expire = || grid.run("expire nights --together --keep-last 2").succeeds().stderr;
    let left = || shell.run("aws s3api list-objects-v2 --bucket nights --query Contents[].Key --output text");
    // The series moves from `put` to S3.
    shell.run(
        "for name in q c; do gridvault put nights/$name -- echo $name; done
         for name in x a; do echo $name | aws s3 cp - s3://nights/$name; done",
    );
    let said = expire();
    assert!(!said.contains("warning"), "{said}");
    assert_eq!(left(), "a\tx\n");

    grid.local("down").succeeds();
    let clocks = format!("LD_PRELOAD={} FAKETIME=-365d FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1", faketime());
    grid.shell(&format!("{clocks} gridvault local up --dir grid")).succeeds();
    let (_second, honest) = Second::start(&grid, "");
    honest.run("for name in m z b; do echo $name | aws s3 cp - s3://nights/$name; done");
    assert!(expire().contains("Check the clocks"));
    assert_eq!(["m", "z", "b"].map(|name| grid.versions(&format!("nights/{name}")).len()), [0, 1, 1]);
}

#[test]
fn a_slow_completion_is_answered_as_a_quick_one_is() {
    let (grid, runtime) = (Grid::up(""), Runtime::new().unwrap());
    let id = Shell::new(&grid).run(
        "aws s3api create-bucket --bucket slow --object-lock-enabled-for-bucket >/dev/null
         id=$(aws s3api create-multipart-upload --bucket slow --key a --query UploadId --output text)
         aws s3api upload-part --bucket slow --key a --upload-id $id --part-number 1 >/dev/null
         echo -n $id",
    );
    let complete = format!(
        r#"aws s3api complete-multipart-upload --bucket slow --key a --upload-id {id} --query VersionId --output text \
               --multipart-upload "Parts=[{{PartNumber=1,ETag=$(md5sum </dev/null | cut -c-32)}}]""#
    );
    let (slow, stop) = serve_with_a_stop(&grid, &runtime, is_for_objects);
    thread::scope(|scope| {
        let completing = scope.spawn(|| slow.run(&complete));
        stop.wait();
        // Long enough to tempt a server to send the reply's head before it knows the outcome.
        thread::sleep(Duration::from_secs(22));
        stop.wait();
        assert_eq!(completing.join().unwrap(), "1\n");
    });
}

#[test]
fn a_delete_that_began_before_versioning_deletes_nothing_that_it_keeps() {
    let (grid, runtime) = (Grid::up(""), Runtime::new().unwrap());
    let shell = Shell::new(&grid);
    shell.run("aws s3 mb s3://race");

    // It has then read the bucket's settings.
    let (slow, stop) = serve_with_a_stop(&grid, &runtime, is_for_objects);

    let kept = thread::scope(|scope| {
        // It may be told to try again.
        scope.spawn(|| slow.run("aws s3api delete-object --bucket race --key a || true"));
        stop.wait();
        let kept = shell.run(
            "aws s3api put-bucket-versioning --bucket race --versioning-configuration Status=Enabled
             echo -n kept >a && aws s3api put-object --bucket race --key a --body a --query VersionId --output text",
        );
        stop.wait();
        kept
    });
    assert_eq!(grid.run(&format!("get race/a --version {kept}")).succeeds().stdout, b"kept");
}

/// Stops a completion by one token, ends the upload with another token and endpoint, and lets the completion go on.
/// Returns the sizes of the key's versions. The upload has 4 bytes.
fn versions_after_a_late_completion(grid: &Grid, key: &str, stops_at: fn(&Grant) -> bool, ending: &str) -> String {
    let (runtime, other) = (Runtime::new().unwrap(), Shell::new(grid).with("KEY", key));
    let (slow, stop) = serve_with_a_stop(grid, &runtime, stops_at);
    let id = other.run(
        "id=$(aws s3api create-multipart-upload --bucket late --key $KEY --object-lock-legal-hold-status ON \\
             --query UploadId --output text)
         aws s3api upload-part --bucket late --key $KEY --upload-id $id --part-number 1 --body part >/dev/null
         echo -n $id",
    );
    let steps = format!(
        r#"upload="--bucket late --key {key} --upload-id {id}"
           parts="Parts=[{{PartNumber=1,ETag=$(md5sum <part | cut -c-32)}}]"
           complete() {{ aws s3api complete-multipart-upload $upload --multipart-upload $parts; }}
           abort() {{ aws s3api abort-multipart-upload $upload; }}
        "#
    );
    // It is told of the version that the other has made.
    let answer = if ending == "abort" { "NoSuchUpload" } else { r#""VersionId": "1""# };
    let as_writer =
        format!("export $(gridvault s3 env --config writer.toml | grep KEY); grep '{answer}' <(complete 2>&1)");
    thread::scope(|scope| {
        let late = scope.spawn(|| slow.run(&format!("{steps}{as_writer}")));
        stop.wait();
        let ended =
            scope.spawn(|| other.run(&format!("{steps}{ending}; echo newer | aws s3 cp - s3://late/$KEY"))).join();
        stop.wait();
        assert!(ended.is_ok() && late.join().is_ok());
    });
    other.run("aws s3api list-object-versions --bucket late --prefix $KEY --query Versions[].Size --output text")
}

#[test]
fn a_completion_that_is_under_way_commits_nothing_once_its_upload_has_ended() {
    let grid = Grid::up("");
    Shell::new(&grid).run(
        "aws s3api create-bucket --bucket late --object-lock-enabled-for-bucket
         umask 077; gridvault token create writer --role write >writer.toml; echo -n part >part",
    );
    // Only the root of a version under a legal hold is written without the token's limit on locks.
    let is_for_the_root: fn(&Grant) -> bool = |grant| is_for_objects(grant) && grant.longest_lock.is_none();
    for (step, stops_at) in [("parts", is_for_objects as _), ("root", is_for_the_root)] {
        for (ending, sizes) in [("abort", "6\n"), ("complete", "6\t4\n")] {
            let key = format!("{step}-{ending}");
            assert_eq!(versions_after_a_late_completion(&grid, &key, stops_at, ending), sizes, "{key}");
        }
    }
}

#[test]
fn several_null_versions_of_an_older_release_go_by_their_numbers_and_take_no_backup_along() {
    let (grid, runtime) = (Grid::up(""), Runtime::new().unwrap());
    let shell = Shell::new(&grid);
    shell.run("echo backup | gridvault put old/a");
    runtime.block_on(async {
        let (gateway, key) = (grid.gateway(), "old/a".parse::<Key>().unwrap());
        let root = gateway.look_up(key.clone(), None).await.unwrap();
        let receipt =
            gateway.query(vec![root.address], QueryIntent::Find).await.unwrap()[0].receipt().copied().unwrap();
        for id in [1, 2] {
            let retain = Retention::from_marks(receipt, [b"gvo\x01\0\x01", &[0; 32][..]].concat().into());
            gateway
                .commit(Vec::new(), RootRequest::new(RequestId([id; 16]), receipt.epoch, key.clone(), retain), &|| true)
                .await
                .unwrap();
        }
    });
    let ids = shell.run(
        "ids() { aws s3api list-object-versions --bucket old --query Versions[].VersionId --output text; }
         grep -q InvalidRequest <(aws s3api delete-object --bucket old --key a --version-id null 2>&1)
         ids; echo new | aws s3 cp - s3://old/a; ids",
    );
    assert_eq!(ids, "3\t2\t1\n4\t1\n");
}

#[test]
fn a_version_that_falsely_says_it_is_alone_takes_no_backup_along() {
    let (grid, runtime) = (Grid::up(""), Runtime::new().unwrap());
    let shell = Shell::new(&grid);
    // An older release let an `append` token write such a version too.
    grid.token("thief", "--role write");
    shell.run("aws s3 mb s3://web; echo text | aws s3 cp - s3://web/model");
    for (id, name) in [(1, "overwritten"), (2, "deleted")] {
        shell.run(&format!("echo backup | gridvault put web/{name}"));
        runtime.block_on(async {
            let thief = grid.gateway_as("thief.toml");
            let model = thief.look_up("web/model".parse().unwrap(), None).await.unwrap();
            let receipt =
                thief.query(vec![model.address], QueryIntent::Find).await.unwrap()[0].receipt().copied().unwrap();
            let retain = Retention { facts: model.facts, metadata: model.metadata, ..Retention::of(receipt) };
            thief
                .commit(
                    Vec::new(),
                    RootRequest::new(
                        RequestId([id; 16]),
                        receipt.epoch,
                        format!("web/{name}").parse().unwrap(),
                        retain,
                    ),
                    &|| true,
                )
                .await
                .unwrap();
        });
    }
    shell.run("for night in 1 2; do echo new | aws s3 cp - s3://web/overwritten; done; aws s3 rm s3://web/deleted");
    assert_eq!([grid.versions("web/overwritten"), grid.versions("web/deleted")], [vec![1, 4], vec![1]]);
}

#[test]
fn an_append_token_can_neither_take_the_id_null_nor_shield_an_object_from_its_deletion() {
    let (grid, runtime) = (Grid::up(""), Runtime::new().unwrap());
    let shell = Shell::new(&grid);
    grid.token("thief", "--role append");
    shell.run("aws s3 mb s3://web; echo true | aws s3 cp - s3://web/a; echo false | aws s3 cp - s3://web/model");
    let forged = runtime.block_on(async {
        let (thief, mut outcomes) = (grid.gateway_as("thief.toml"), Vec::new());
        let model = thief.look_up("web/model".parse().unwrap(), None).await.unwrap();
        let receipt = thief.query(vec![model.address], QueryIntent::Find).await.unwrap()[0].receipt().copied().unwrap();
        // Null, alone, and alone in a longer spelling.
        for (id, naming) in [(1, &b"\x01"[..]), (2, b"\x02"), (3, b"\x82\0")] {
            let metadata = [&model.metadata[..5], naming, &model.metadata[6..]].concat().into();
            let request = RootRequest::new(
                RequestId([id; 16]),
                receipt.epoch,
                "web/a".parse().unwrap(),
                Retention::from_marks(receipt, metadata),
            );
            outcomes.push(thief.commit(Vec::new(), request, &|| true).await);
        }
        outcomes
    });
    let read = shell.run(
        "aws s3api get-object --bucket web --key a --version-id null copy >/dev/null; cat copy
         (export $(gridvault s3 env --config thief.toml); for key in a b; do echo | aws s3 cp - s3://web/$key; done)
         aws s3 rm --quiet s3://web/a
         aws s3api list-object-versions --bucket web --query 'Versions[].[Key,VersionId]' --output text",
    );
    assert_eq!(read, "true\nb\tnull\nmodel\tnull\n");
    assert!(forged.iter().all(|outcome| matches!(outcome, Err(api::Error::Denied(_)))), "{forged:?}");
}

#[test]
fn an_endpoint_serves_no_token_of_another_grid() {
    let grid = Grid::up("");
    let mut config = ClientConfig::read(&grid.path("grid/client.toml")).unwrap();
    config.token = Some(grid.token_of_another_grid());
    fs::write(grid.path("other.toml"), config.text().unwrap()).unwrap();
    Shell::new(&grid).run(
        r#"echo text | gridvault put web/a
           export $(gridvault s3 env --config other.toml) AWS_MAX_ATTEMPTS=1
           refused() { grep -q 'ServiceUnavailable.*another grid' <(aws s3api "$@" --bucket web --cli-read-timeout 0 2>&1); }
           refused get-object --key a copy
           refused get-object --key absent copy
           refused delete-object --key a --version-id 1"#,
    );
    assert_eq!(grid.versions("web/a"), [1]);
}

#[test]
fn a_name_under_which_no_host_would_name_a_bucket_is_refused() {
    let grid = Grid::up("");
    for name in ["https://s3.test", "*.s3.test", ".s3.test", "s3.test/"] {
        let line = format!("s3 run --listen 127.0.0.1:0 --insecure --end-with absent --dns-name {name}");
        assert!(grid.run(&line).exits(1).stderr.contains("--dns-name"), "{name}");
    }
}

#[test]
fn tags_and_holds_leave_a_locked_version_restorable_and_are_logged() {
    let grid = Grid::up("");
    let log = Shell::new(&grid).run(
        r#"
        mkdir home; echo precious > home/file
        aws s3api create-bucket --bucket web --object-lock-enabled-for-bucket
        aws s3api put-object --bucket web --key object --body home/file
        gridvault lock web/object --for 1h
        gridvault backup web/home home --lock-for 1h
        tag() { aws s3api put-object-tagging --bucket web --key $1 --tagging 'TagSet=[{Key=colour,Value=red}]'; }
        # The endpoint may refuse a backup that is not an object. It must not spoil it.
        tag home || true
        gridvault restore web/home restored; cmp home/file restored/file
        tag object
        aws s3api put-object-legal-hold --bucket web --key object --legal-hold Status=ON
        aws s3api get-object-tagging --bucket web --key object | grep -q red
        gridvault log
        "#,
    );
    assert!(log.contains("changed the annotation of web/object") && log.contains("held web/object"), "{log}");
}

#[test]
fn what_another_program_said_of_a_backup_is_never_replaced_or_lost() {
    let (grid, runtime) = (Grid::up(""), Runtime::new().unwrap());
    let shell = Shell::new(&grid);
    shell.run("mkdir home; echo precious >home/file; gridvault backup web/home home");
    shell.run("aws s3api put-object-tagging --bucket web --key home --tagging 'TagSet=[{Key=a,Value=b}]'");
    runtime.block_on(async {
        let (gateway, key) = (grid.gateway(), "web/home".parse::<Key>().unwrap());
        let root = gateway.look_up(key.clone(), None).await.unwrap();
        let amend = Amendment { annotation: "another's".into(), ..Amendment::hold(&root, 0) };
        gateway
            .commit(
                Vec::new(),
                RootRequest::new(RequestId([1; 16]), gateway.hello().await.unwrap().epoch, key, amend),
                &|| true,
            )
            .await
            .unwrap();
    });
    shell.run(
        r#"refused() { grep InvalidObjectState <(aws "$@" 2>&1); }
           refused s3api copy-object --bucket web --key home --copy-source web/home --metadata-directive REPLACE
           refused s3 mv s3://web/home s3://web/moved
           refused s3api get-object --bucket web --key home mirror
           refused s3 mv s3://web/home mirror
           refused s3api put-object-tagging --bucket web --key home --tagging 'TagSet=[{Key=c,Value=d}]'
           gridvault secret create own; gridvault put web/sealed home/file --secret own
           refused s3api get-object --bucket web --key sealed mirror
           gridvault restore web/home restored; cmp home/file restored/file"#,
    );
}

/// A real host, on which every job panics while `is_broken` is set.
struct PanickingJobs {
    host: Arc<dyn Host>,
    is_broken: AtomicBool,
}

impl Host for PanickingJobs {
    fn spawn_boxed(&self, task: BoxFuture<'static, ()>) {
        self.host.spawn_boxed(task);
    }

    fn compute_boxed(&self, job: Job) {
        let is_broken = self.is_broken.load(SeqCst);
        self.host.compute_boxed(Box::new(move || if is_broken { panic!("on purpose") } else { job() }));
    }

    fn wall_clock_ms(&self) -> u64 {
        self.host.wall_clock_ms()
    }

    fn uptime_ms(&self) -> u64 {
        self.host.uptime_ms()
    }

    fn random(&self) -> u64 {
        self.host.random()
    }

    fn usage(&self) -> ProcessUsage {
        self.host.usage()
    }
}

#[test]
fn a_job_that_panics_fails_its_request_and_no_other() {
    let (grid, runtime) = (Grid::up(""), Runtime::new().unwrap());
    let host = Arc::new(PanickingJobs { host: runtime.block_on(async { OsHost::current() }), is_broken: false.into() });
    let (of_clients, config) = (host.clone(), ClientConfig::read(&grid.path("grid/client.toml")).unwrap());
    let connect = move |token| {
        let pass = ClientConfig { token: Some(token), ..config.clone() }.credentials().unwrap();
        let remote = move |to: &str| Ok(Arc::new(Remote::new(to, &pass, Arc::default())?) as _);
        Client::new(of_clients.clone(), config.gateways.clone(), remote, Options::default())
    };
    let shell = serve_in_process(&grid, &runtime, Box::new(connect)).with("AWS_MAX_ATTEMPTS", "1");
    fs::write(grid.path("a"), data(recipe(1, 2 * MIB))).unwrap();
    shell.run("aws s3 mb s3://panics && aws s3 cp a s3://panics/before");

    host.is_broken.store(true, SeqCst);
    shell.run(
        "grep '(InternalError)' <(aws s3api put-object --bucket panics --key a --body a 2>&1)
         grep 'An error occurred' <(aws s3api get-object --bucket panics --key before got 2>&1)",
    );
    grid.run("get panics/a").exits(3);
    host.is_broken.store(false, SeqCst);
    shell.run("aws s3 cp a s3://panics/a && gridvault get panics/a | cmp - a");
}

/// A gateway for lookups and listings, which notes how many listings are asked for at once.
struct CountedListings {
    remote: Remote,
    counts: Arc<ListingCounts>,
}

#[derive(Default)]
struct ListingCounts {
    now: AtomicUsize,
    most: AtomicUsize,
}

#[async_trait]
impl BlockApi for CountedListings {
    gridvault_api::plain_calls! {
        admit, admit_read, reads_are_moving, check, bases, time,
        ticket, void_tickets, take_leader_calls, link_counts
    }

    async fn list(&self, request: api::ListRequest) -> api::Result<api::Listing> {
        self.counts.most.fetch_max(self.counts.now.fetch_add(1, SeqCst) + 1, SeqCst);
        tokio::time::sleep(Duration::from_millis(200)).await;
        self.counts.now.fetch_sub(1, SeqCst);
        self.remote.list(request).await
    }

    async fn hello(&self) -> api::Result<api::GridInfo> {
        self.remote.hello().await
    }

    async fn look_up(&self, key: Key, version: Option<api::Version>) -> api::Result<api::Root> {
        self.remote.look_up(key, version).await
    }

    async fn query(&self, _: Vec<Address>, _: api::QueryIntent) -> api::Result<Vec<api::Answer>> {
        unreachable!()
    }

    async fn write(&self, _: Vec<api::NewBlock>, _: api::Pace) -> api::Result<Vec<Receipt>> {
        unreachable!()
    }

    async fn renew(&self, _: Vec<Receipt>) -> api::Result<Vec<Receipt>> {
        unreachable!()
    }

    async fn derive(&self, _: Receipt, _: Vec<Block>) -> api::Result<Option<Vec<Receipt>>> {
        unreachable!()
    }

    async fn postpone(&self, _: Epoch) -> api::Result<Epoch> {
        unreachable!()
    }

    async fn read(&self, _: Vec<Address>, _: api::Reserve<'_>) -> api::Result<Vec<api::StoredBlock>> {
        unreachable!()
    }

    async fn commit(
        &self,
        _: Vec<api::NewBlock>,
        _: RootRequest,
        _: api::IsAwaited<'_>,
    ) -> api::Result<Option<api::Root>> {
        unreachable!()
    }
}

#[async_trait]
impl AdminApi for CountedListings {
    async fn status(&self) -> api::Result<api::Status> {
        unreachable!()
    }

    async fn execute(&self, _: api::AdminCommand) -> api::Result<api::AdminReply> {
        unreachable!()
    }
}

#[test]
fn searches_for_versions_take_turns() {
    let (grid, runtime, counts) = (Grid::up(""), Runtime::new().unwrap(), Arc::<ListingCounts>::default());
    let (host, shared) = (runtime.block_on(async { OsHost::current() }), counts.clone());
    let config = ClientConfig::read(&grid.path("grid/client.toml")).unwrap();
    let connect = move |token| {
        let (pass, counts) =
            (ClientConfig { token: Some(token), ..config.clone() }.credentials().unwrap(), shared.clone());
        let counted = move |to: &str| {
            Ok(Arc::new(CountedListings { remote: Remote::new(to, &pass, Arc::default())?, counts: counts.clone() })
                as _)
        };
        Client::new(host.clone(), config.gateways.clone(), counted, Options::default())
    };
    Shell::new(&grid).run("aws s3 mb s3://searched");
    let objects = ["{Key=a,VersionId=null}"; 64].join(",");
    let deletion = format!("aws s3api delete-objects --bucket searched --delete 'Objects=[{objects}]'");
    serve_in_process(&grid, &runtime, Box::new(connect)).run(&deletion);
    // Each may hold 1 MiB, and one token gets 12 of an endpoint that has 64.
    let most = counts.most.load(SeqCst);
    assert!((1..=12).contains(&most), "{most} at once");
}

#[test]
fn an_endpoint_outlives_the_gateway_that_it_was_given_even_for_a_token_that_is_new_to_it() {
    let grid = Grid::up("");
    Shell::new(&grid).run("aws s3 mb s3://work && echo kept | aws s3 cp - s3://work/file");
    let (second, shell) = Second::start(&grid, "");
    let log = || fs::read_to_string(&second.1).unwrap();
    wait_until("it has found the grid", || log().contains("found the grid's gateways"));
    assert!(log().contains("names only 1 node"));
    grid.kill(&grid.names("node")[..3]);
    assert_eq!(shell.run("aws s3 cp s3://work/file -"), "kept\n");
}

#[test]
fn a_list_of_etags_is_refused_and_not_taken_for_one() {
    let grid = Grid::up("");
    Shell::new(&grid).run(
        r#"aws s3 mb s3://lists; etag=$(aws s3api put-object --bucket lists --key a --metadata '{"best-match": "a, b"}' \
               --query ETag --output text)
           for condition in --if-match --if-none-match; do
               grep -q NotImplemented <(aws s3api get-object --bucket lists --key a $condition "\"x\", $etag" out 2>&1)
           done"#,
    );
}

#[test]
fn verify_names_the_domain_of_a_broken_backup_and_the_upload_of_a_broken_part() {
    let grid = Grid::up("--nodes 12 --slots-per-node 1");
    grid.token("acme", "--role write --domain acme");
    let shell = Shell::new(&grid);
    let id = shell.run(
        "head -c 8M /dev/urandom >part; gridvault put db --config acme.toml <part >&2; aws s3 mb s3://open >&2
         id=$(aws s3api create-multipart-upload --bucket open --key a --query UploadId --output text)
         aws s3api upload-part --bucket open --key a --upload-id $id --part-number 1 --body part >&2; echo -n $id",
    );
    grid.local("down").succeeds();
    grid.up_again();
    grid.settle();
    grid.names("node")[..4].iter().for_each(|node| rot(&grid.folder_of(node).join("disk-1/chains"), 200_000, 1000));
    let report = grid.run("verify").exits(1).text();
    let is_of_acme = |line: &str| line.contains("db version 1") && line.ends_with("(domain acme)");
    assert!(report.lines().any(is_of_acme) && report.contains(&format!("S3 upload {id} of open/a")), "{report}");
}
