//! Requests that stall just before a root request, while another endpoint's clients overtake them.

use std::{
    sync::{Arc, LazyLock, mpsc},
    thread,
    time::Duration,
};

use async_trait::async_trait;
use gridvault_api::{self as api, AdminApi, BlockApi, Key, QueryIntent, RootRequest};
use gridvault_block::{Address, Block, Epoch, Receipt};
use gridvault_client::{Client, Options};
use gridvault_grpc::{ClientConfig, Remote};
use gridvault_os::OsHost;
use tokio::{
    runtime::Runtime,
    sync::{Semaphore, SemaphorePermit},
};

use super::{Shell, serve_and_sweep, serve_in_process};
use crate::harness::{Grid, wait_until};

/// A gateway that holds the chosen root requests back until `gate` has a permit for it, or is closed.
struct Stalling {
    remote: Remote,
    stalls_at: fn(&RootRequest) -> bool,
    stalled: mpsc::Sender<bool>,
    gate: Arc<Semaphore>,
}

#[async_trait]
impl BlockApi for Stalling {
    gridvault_api::plain_calls! {
        admit, admit_read, reads_are_moving, check, bases,
        take_leader_calls, link_counts
    }

    async fn commit(
        &self,
        blocks: Vec<api::NewBlock>,
        mut request: RootRequest,
        _: api::IsAwaited<'_>,
    ) -> api::Result<Option<api::Root>> {
        gridvault_api::write_carried(self, blocks, &mut request).await?;
        if (self.stalls_at)(&request) {
            let _ = (self.stalled.send(true), self.gate.acquire().await.map(SemaphorePermit::forget));
        }
        self.remote.commit(Vec::new(), request, &|| true).await
    }

    async fn hello(&self) -> api::Result<api::GridInfo> {
        self.remote.hello().await
    }

    async fn list(&self, request: api::ListRequest) -> api::Result<api::Listing> {
        self.remote.list(request).await
    }

    async fn look_up(&self, key: Key, version: Option<api::Version>) -> api::Result<api::Root> {
        self.remote.look_up(key, version).await
    }

    async fn time(&self, key: Key) -> api::Result<api::GridTime> {
        self.remote.time(key).await
    }

    async fn ticket(&self, key: Key) -> api::Result<api::RootTicket> {
        self.remote.ticket(key).await
    }

    async fn void_tickets(&self) -> api::Result<()> {
        self.remote.void_tickets().await
    }

    async fn query(&self, addresses: Vec<Address>, intent: api::QueryIntent) -> api::Result<Vec<api::Answer>> {
        self.remote.query(addresses, intent).await
    }

    async fn write(&self, blocks: Vec<api::NewBlock>, pace: api::Pace) -> api::Result<Vec<Receipt>> {
        self.remote.write(blocks, pace).await
    }

    async fn renew(&self, receipts: Vec<Receipt>) -> api::Result<Vec<Receipt>> {
        self.remote.renew(receipts).await
    }

    async fn derive(&self, top: Receipt, blocks: Vec<Block>) -> api::Result<Option<Vec<Receipt>>> {
        self.remote.derive(top, blocks).await
    }

    async fn postpone(&self, oldest: Epoch) -> api::Result<Epoch> {
        self.remote.postpone(oldest).await
    }

    async fn read(&self, addresses: Vec<Address>, _: api::Reserve<'_>) -> api::Result<Vec<api::StoredBlock>> {
        self.remote.read(addresses, &|_| Ok(())).await
    }
}

#[async_trait]
impl AdminApi for Stalling {
    async fn status(&self) -> api::Result<api::Status> {
        self.remote.status().await
    }

    async fn execute(&self, command: api::AdminCommand) -> api::Result<api::AdminReply> {
        self.remote.execute(command).await
    }
}

fn stalling(
    grid: &Grid,
    runtime: &Runtime,
    stalls_at: fn(&RootRequest) -> bool,
    shared: (mpsc::Sender<bool>, Arc<Semaphore>),
) -> gridvault_s3::Connect {
    let config = ClientConfig::read(&grid.path("grid/client.toml")).unwrap();
    let host = runtime.block_on(async { OsHost::current() });
    Box::new(move |token| {
        let (pass, shared) =
            (ClientConfig { token: Some(token), ..config.clone() }.credentials().unwrap(), shared.clone());
        let stalling = move |to: &str| {
            let (remote, (stalled, gate)) = (Remote::new(to, &pass, Arc::default())?, shared.clone());
            Ok(Arc::new(Stalling { remote, stalls_at, stalled, gate }) as _)
        };
        Client::new(host.clone(), config.gateways.clone(), stalling, Options::default())
    })
}

/// Runs `meanwhile` while an endpoint holds back the first root request of a lifecycle pass. Returns once that has its answer,
/// and the endpoint has come to its next, for which a part without an upload is planted.
pub fn stall_a_rule(grid: &Grid, meanwhile: impl FnOnce()) {
    let (runtime, gate, (stalled, has_stalled)) =
        (Runtime::new().unwrap(), Arc::new(Semaphore::new(0)), mpsc::channel());
    grid.shell(r#"gridvault put ".gridvault/s3/parts/b/orphan$(printf '\001')id/00001" -- echo part"#).succeeds();
    serve_and_sweep(
        grid,
        &runtime,
        stalling(grid, &runtime, |_| true, (stalled, gate.clone())),
        Duration::from_secs(4),
    );
    let until_stalled = || wait_until("the endpoint sends a root request", || has_stalled.try_recv().is_ok());
    until_stalled();
    meanwhile();
    gate.add_permits(1);
    until_stalled();
}

/// Runs `slow` until it stalls, then all of `quick`, and then the rest of `slow`, whose output it returns.
pub fn overtake(shell: &Shell, slow: &str, stalls_at: fn(&RootRequest) -> bool, quick: &str) -> String {
    stall(shell, slow, stalls_at, |_| drop(shell.run(quick)))
}

/// Like [`overtake`], but `slow` is sent again if `quick` has taken so long that the endpoint asks for that.
fn overtake_and_retry(shell: &Shell, slow: &str, stalls_at: fn(&RootRequest) -> bool, quick: &str) -> String {
    let answer = overtake(shell, slow, stalls_at, quick);
    if answer.contains("overtaken") { shell.run(slow) } else { answer }
}

/// Like [`overtake`], but `meanwhile` is given a function that runs the rest of `slow`, in case it should end sooner.
fn stall(
    shell: &Shell,
    slow: &str,
    stalls_at: fn(&RootRequest) -> bool,
    meanwhile: impl FnOnce(&(dyn Fn() -> String + Sync)) + Send,
) -> String {
    let (runtime, gate) = (Runtime::new().unwrap(), Arc::new(Semaphore::new(0)));
    let (ended, has_stalled) = mpsc::channel();
    let connect = stalling(shell.grid, &runtime, stalls_at, (ended.clone(), gate.clone()));
    let url = &serve_in_process(shell.grid, &runtime, connect).variables["AWS_ENDPOINT_URL"];
    let stalling = shell.clone().with("AWS_ENDPOINT_URL", url).with("AWS_MAX_ATTEMPTS", "1");
    thread::scope(|scope| {
        let slow = scope.spawn(|| (stalling.run(&format!("{slow} 2>&1 || true")), ended.send(false)).0);
        assert!(has_stalled.recv().unwrap(), "it never stalled: {}", slow.join().unwrap());
        let answer = LazyLock::new(|| (gate.close(), slow.join().unwrap()).1);
        let finish = || String::clone(&answer);
        let overtaken = thread::scope(|scope| scope.spawn(|| meanwhile(&finish)).join());
        let answer = finish();
        assert!(overtaken.is_ok(), "what ran meanwhile has failed");
        answer
    })
}

pub const KEEP_VERSIONS: &str = "aws s3api put-bucket-versioning --bucket $B --versioning-configuration Status=Enabled";
pub const PUT: &str = "aws s3api put-object --bucket $B --key a --query VersionId --output text";
const DELETE_BUCKET: &str = "aws s3api delete-bucket --bucket $B";

pub fn is_of_an_object(request: &RootRequest) -> bool {
    !request.key.is_reserved()
}

#[test]
fn a_bucket_that_gets_a_version_while_it_is_being_deleted_stays_as_it_was() {
    let grid = Grid::up("");
    let marks: fn(&RootRequest) -> bool = |request| request.retention().is_some();
    let deletes: fn(&RootRequest) -> bool =
        |request| request.retention().is_none_or(|record| record.metadata.starts_with(b"gvd"));
    for (bucket, step) in [("deletes", deletes), ("marks", marks)] {
        let shell = Shell::new(&grid).with("B", bucket);
        shell
            .run(&format!("aws s3 mb s3://$B; {KEEP_VERSIONS}; aws s3api create-multipart-upload --bucket $B --key b"));
        let answer = overtake(&shell, DELETE_BUCKET, step, PUT);
        shell.run(PUT);
        assert_eq!(grid.versions(&format!("{bucket}/a")), [1, 2]);
        assert!(answer.contains("BucketNotEmpty"), "{answer}");
        let uploads = shell.run("aws s3api list-multipart-uploads --bucket $B --query Uploads[].Key --output text");
        assert_eq!(uploads, "b\n");
    }
}

#[test]
fn a_write_that_outlasts_its_bucket_is_not_acknowledged_and_nor_is_its_retry() {
    let grid = Grid::up("");
    for (bucket, then) in [("gone", ":"), ("another", "aws s3 mb s3://$B")] {
        let shell = Shell::new(&grid).with("B", bucket);
        shell.run("aws s3api create-bucket --bucket $B --object-lock-enabled-for-bucket");
        let answer = overtake(&shell, PUT, is_of_an_object, &format!("{DELETE_BUCKET}; {then}"));
        assert!(answer.contains("ServiceUnavailable"), "{bucket}: {answer}");
    }
    let shell = Shell::new(&grid).with("B", "gone");
    shell.run(&format!("for retry in 1 2; do grep NoSuchBucket <({PUT} 2>&1); done"));
    assert_eq!(grid.versions("gone/a"), [1]);
    shell.run(&format!("aws s3api create-bucket --bucket $B --object-lock-enabled-for-bucket; {PUT}"));
    assert_eq!(grid.versions("gone/a"), [1, 2]);
}

/// Any client of the block API can write a key with the metadata of an S3 object.
#[test]
fn no_key_brings_a_deleted_bucket_back_and_one_that_is_made_anew_inherits_nothing() {
    let grid = Grid::up("");
    Shell::new(&grid).with("B", "model").run(&format!("aws s3 mb s3://$B; {PUT}"));
    let runtime = Runtime::new().unwrap();
    for bucket in ["empty", "honest", "forged"] {
        let shell = Shell::new(&grid).with("B", bucket);
        shell.run(&format!(
            "aws s3api create-bucket --bucket $B --object-lock-enabled-for-bucket
             aws s3api put-object-lock-configuration --bucket $B --object-lock-configuration \\
                 'ObjectLockEnabled=Enabled,Rule={{DefaultRetention={{Mode=COMPLIANCE,Days=30}}}}'
             {DELETE_BUCKET}"
        ));
        match bucket {
            "honest" => drop(shell.run("echo backup | gridvault put $B/planted")),
            "forged" => runtime.block_on(async {
                let gateway = grid.gateway();
                let model = gateway.look_up("model/a".parse().unwrap(), None).await.unwrap();
                let receipt =
                    gateway.query(vec![model.address], QueryIntent::Find).await.unwrap()[0].receipt().copied().unwrap();
                let retain =
                    api::Retention { facts: model.facts, metadata: model.metadata, ..api::Retention::of(receipt) };
                gateway
                    .commit(
                        Vec::new(),
                        RootRequest::new(
                            api::RequestId([1; 16]),
                            receipt.epoch,
                            "forged/planted".parse().unwrap(),
                            retain,
                        ),
                        &|| true,
                    )
                    .await
                    .unwrap();
            }),
            _ => {}
        }
        assert!(!shell.run("aws s3 ls").contains(bucket));
        for call in [PUT, DELETE_BUCKET, "aws s3 ls s3://$B", "aws s3api get-object --bucket $B --key planted out"] {
            assert!(shell.run(&format!("{call} 2>&1 || true")).contains("NoSuchBucket"), "{bucket}: {call}");
        }
        shell.run(&format!("aws s3 mb s3://$B; {PUT}; {PUT}"));
        assert_eq!(grid.versions(&format!("{bucket}/a")), [2], "{bucket} has a lock, or versioning");
        assert_eq!(shell.run("aws s3 ls s3://$B").contains("planted"), bucket != "empty");
    }
}

#[test]
fn a_bucket_is_read_while_the_grid_takes_no_write() {
    let grid = Grid::up("--nodes 12");
    let shell = Shell::new(&grid);
    shell.run(&format!(
        "for B in deleted again; do aws s3api create-bucket --bucket $B --object-lock-enabled-for-bucket; {DELETE_BUCKET}; done
         for B in deleted again implied; do echo backup | gridvault put $B/a; done; aws s3 mb s3://again"
    ));
    let node = grid.processes().into_iter().rfind(|process| process.role == "node").unwrap();
    grid.kill(&[node.name]);
    shell.run(
        r#"export AWS_MAX_ATTEMPTS=1
        for B in again implied; do
            for call in head-bucket get-bucket-location get-bucket-acl list-multipart-uploads; do aws s3api $call --bucket $B; done
            for call in list-objects-v2 list-object-versions; do aws s3api $call --bucket $B --prefix locks/; done
            grep -q NoSuchKey <(aws s3api get-object --bucket $B --key absent out 2>&1)
            grep -q NoSuchCORS <(aws s3api get-bucket-cors --bucket $B 2>&1)
            test -z "$(aws s3api get-bucket-versioning --bucket $B)"
            aws s3api get-object --bucket $B --key a out
        done
        grep -q NoSuchBucket <(aws s3api get-object --bucket deleted --key a out 2>&1)"#,
    );
}

#[test]
fn a_deletion_aborts_no_upload_of_a_bucket_that_has_been_made_again() {
    let grid = Grid::up("");
    let shell = Shell::new(&grid).with("B", "again");
    let begin = "aws s3 mb s3://$B; aws s3api create-multipart-upload --bucket $B --key";
    shell.run(&format!("{begin} old"));
    let aborts = |request: &RootRequest| request.key.as_str().contains("/uploads/");
    assert_eq!(overtake(&shell, DELETE_BUCKET, aborts, &format!("{begin} new")), "");
    shell.run("aws s3api list-multipart-uploads --bucket $B | grep new");
}

pub const TAG: &str = "aws s3api put-object-tagging --bucket $B --key a --tagging 'TagSet=[{Key=colour,Value=red}]'";
pub const TAGS: &str = "aws s3api get-object-tagging --bucket $B --key a --query TagSet[].Value --output text";
const TOUCH: &str = "aws s3api copy-object --bucket $B --key a --metadata-directive REPLACE --copy-source $B/a";

#[test]
fn tags_that_are_overtaken_go_to_the_object_that_is_there_then() {
    let grid = Grid::up("");
    for (bucket, set_up, rival) in [("put", ":", PUT), ("copied", ":", TOUCH), ("versioned", KEEP_VERSIONS, TOUCH)] {
        let shell = Shell::new(&grid).with("B", bucket);
        shell.run(&format!("aws s3 mb s3://$B; {set_up}; {PUT}"));
        let answer = overtake_and_retry(&shell, TAG, is_of_an_object, rival);
        assert_eq!(shell.run(TAGS), "red\n", "{bucket}: {answer}");
    }
}

#[test]
fn a_copy_onto_itself_never_undoes_tags() {
    let grid = Grid::up("");
    for (bucket, set_up, source) in
        [("plain", ":", ""), ("versioned", KEEP_VERSIONS, ""), ("null", ":", "?versionId=null")]
    {
        let shell = Shell::new(&grid).with("B", bucket);
        shell.run(&format!("aws s3 mb s3://$B; {set_up}; {PUT}"));
        let answer = overtake(&shell, &format!("{TOUCH}{source}"), is_of_an_object, TAG);
        assert!(answer.contains("CopyObjectResult"), "{answer}");
        assert_eq!(shell.run(TAGS), "red\n", "{bucket}");
    }
}

#[test]
fn a_hold_or_a_retention_whose_version_is_deleted_meanwhile_goes_to_the_one_that_is_uncovered() {
    let grid = Grid::up("");
    let retain = "put-object-retention --retention Mode=COMPLIANCE,RetainUntilDate=$(date -Iseconds -d '1 hour')";
    for (bucket, call) in [("held", "put-object-legal-hold --legal-hold Status=ON"), ("retained", retain)] {
        let shell = Shell::new(&grid).with("B", bucket);
        shell.run(&format!("aws s3api create-bucket --bucket $B --object-lock-enabled-for-bucket; {PUT}; {PUT}"));
        let protect = format!("aws s3api {call} --bucket $B --key a");
        assert_eq!(overtake_and_retry(&shell, &protect, is_of_an_object, "gridvault rm $B/a --version 2"), "");
        grid.run(&format!("rm {bucket}/a")).exits(77);
    }
}

pub const BEGIN_UPLOAD: &str = r#"echo -n old >part; echo -n newer >newer
    aws s3api create-multipart-upload --bucket $B --key a --query UploadId --output text >id
    aws s3api upload-part --bucket $B --key a --upload-id $(cat id) --part-number 1 --body part \
        --query '{Parts: [{ETag: ETag, PartNumber: `1`}]}' >parts"#;
pub const COMPLETE: &str =
    "aws s3api complete-multipart-upload --bucket $B --key a --upload-id $(cat id) --multipart-upload file://parts";
pub const PUT_NEWER: &str = "aws s3 cp --quiet newer s3://$B/a";
/// After this, the grid has forgotten the earlier requests.
const COLLECT: &str = "gridvault gc; gridvault gc";

/// The deletion misses the new version, ends before the completion can thwart it, and takes the upload's record along.
#[test]
fn a_completion_that_outlasts_its_bucket_and_its_record_is_not_acknowledged() {
    let grid = Grid::up("");
    let shell = Shell::new(&grid).with("B", "gone");
    shell.run(&format!("aws s3api create-bucket --bucket $B --object-lock-enabled-for-bucket; {BEGIN_UPLOAD}"));
    let deletes = |request: &RootRequest| request.retention().is_some_and(|it| it.metadata.starts_with(b"gvd"));
    let thwarts = |request: &RootRequest| request.key.is_reserved() && !request.key.as_str().contains("/uploads/");
    stall(&shell, DELETE_BUCKET, deletes, |finish_deletion| {
        let answer = stall(&shell, COMPLETE, thwarts, |_| assert_eq!(finish_deletion(), ""));
        assert!(answer.contains("ServiceUnavailable"), "{answer}");
    });
    assert_eq!(grid.versions("gone/a"), [1]);
    shell.run(&format!("grep NoSuchBucket <({COMPLETE} 2>&1)"));
    // The version has the old bucket's lock, so a new bucket does not acknowledge it either.
    shell.run("aws s3api create-bucket --bucket $B --object-lock-enabled-for-bucket");
    shell.run(&format!("grep ServiceUnavailable <(AWS_MAX_ATTEMPTS=1 {COMPLETE} 2>&1)"));
}

#[test]
fn an_upload_whose_completion_the_grid_has_forgotten_is_not_completed_again() {
    let grid = Grid::up("");
    let abort = "aws s3api abort-multipart-upload --bucket $B --key a --upload-id $(cat id)";
    grid.token("writer", "--role write");
    let as_writer = format!("export $(gridvault s3 env --config writer.toml | grep KEY); {COMPLETE}");
    for (bucket, forget, ending) in [
        ("completed", COLLECT, COMPLETE),
        ("aborted", COLLECT, abort),
        ("revoked", "gridvault token revoke writer", COMPLETE),
    ] {
        let shell = Shell::new(&grid).with("B", bucket);
        shell.run(&format!("aws s3 mb s3://$B; {BEGIN_UPLOAD}"));
        let clears_away = |request: &RootRequest| request.key.is_reserved() && request.retention().is_none();
        let late = format!("{PUT_NEWER}; {forget}; {ending} 2>answer || true");
        overtake(&shell, &as_writer, clears_away, &late);
        assert_eq!(shell.run("gridvault get $B/a; grep -c NoSuchUpload answer || true"), "newer1\n", "{bucket}");
    }
}

#[test]
fn a_completion_can_be_repeated_after_a_refusal_a_collection_or_a_newer_version() {
    let grid = Grid::up("");
    let shell = Shell::new(&grid).with("B", "repeated");
    shell.run(&format!("aws s3 mb s3://$B; {KEEP_VERSIONS}; {BEGIN_UPLOAD}; {PUT_NEWER}"));
    // This `aws` has no flag for the condition.
    shell.run(&format!(
        r#"/usr/bin/python3 -c 'import boto3, json, os
s3 = boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"])
s3.meta.events.register("before-sign", lambda request, **_: request.headers.add_header("If-None-Match", "*"))
s3.complete_multipart_upload(Bucket="repeated", Key="a", UploadId=open("id").read().strip(), MultipartUpload=json.load(open("parts")))
' 2>answer || grep -q PreconditionFailed answer; {COLLECT}"#
    ));
    let complete = format!("{COMPLETE} --query VersionId --output text");
    assert_eq!(shell.run(&format!("{complete}; {PUT_NEWER}; {complete}")), "2\n2\n");
}

#[test]
fn a_batch_of_deletions_heeds_versioning_that_is_enabled_meanwhile() {
    let grid = Grid::up("");
    let shell = Shell::new(&grid).with("B", "batch");
    shell.run(&format!("aws s3 mb s3://$B; {PUT}; aws s3api put-object --bucket $B --key first"));
    // So many that the last is begun only once the first is done.
    let absent = ["{Key=absent}"; 200].join(",");
    let delete = format!("aws s3api delete-objects --bucket $B --delete 'Objects=[{{Key=first}},{absent},{{Key=a}}]'");
    let answer = overtake(&shell, &delete, is_of_an_object, KEEP_VERSIONS);
    assert_eq!(grid.versions("batch/a").first(), Some(&1));
    assert!(!answer.contains("Error"), "{answer}");
    grid.run("get batch/a").exits(3);
}

#[test]
fn a_request_that_was_about_to_free_a_version_frees_none_once_versioning_is_enabled() {
    let grid = Grid::up("");
    let delete = "aws s3api delete-object --bucket $B --key a";
    let suspend = KEEP_VERSIONS.replace("Enabled", "Suspended");
    let frees: fn(&RootRequest) -> bool = |request| is_of_an_object(request) && request.deletion().is_some();
    for (set_up, name) in [(":", "plain"), (&suspend, "suspended")] {
        for (call, verb) in [(delete, "delete"), (PUT, "put"), (TOUCH, "copy")] {
            let bucket = format!("{name}-{verb}");
            let shell = Shell::new(&grid).with("B", &bucket);
            shell.run(&format!("aws s3 mb s3://$B; {set_up}; {PUT}"));
            let answer = overtake(&shell, call, frees, KEEP_VERSIONS);
            assert!(!answer.contains("error"), "{bucket}: {answer}");
            assert_eq!(grid.versions(&format!("{bucket}/a")), [1, 2], "{bucket}");
        }
    }
}

/// A backup lies under the versions that the put replaces, so it deletes them one by one, after its own commit.
#[test]
fn a_put_leaves_what_it_has_yet_to_free_once_versioning_is_enabled() {
    let grid = Grid::up("");
    grid.token("appender", "--role append");
    let shell = Shell::new(&grid).with("B", "leftovers");
    shell.run(&format!(
        "aws s3 mb s3://$B; echo backup | gridvault put $B/a; export $(gridvault s3 env --config appender.toml | grep KEY); {PUT}"
    ));
    overtake(&shell, PUT, |request| is_of_an_object(request) && request.retention().is_none(), KEEP_VERSIONS);
    assert_eq!(grid.versions("leftovers/a"), [1, 2, 3]);
}

#[test]
fn a_completion_that_a_quota_has_refused_can_be_repeated() {
    let grid = Grid::up("");
    grid.token("small", "--role write --room 64KiB");
    let shell = Shell::new(&grid).with("B", "quota");
    shell.run(&format!(
        r#"aws s3 mb s3://$B; {KEEP_VERSIONS}; export $(gridvault s3 env --config small.toml | grep KEY); {BEGIN_UPLOAD}
           /usr/bin/python3 -c 'import boto3, os
s3 = boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"])
for size in [2000, 0]:
    try:
        for _ in range(1000): s3.put_object(Bucket="quota", Key="a", Metadata={{"a": "a" * size}})
    except s3.exceptions.ClientError: pass'
           grep -q AccessDenied <({COMPLETE} 2>&1)"#
    ));
    shell.run(&format!("gridvault rm $B/a; {COMPLETE}"));
    assert_eq!(grid.run("get quota/a").succeeds().stdout, b"old");
}
