//! A request that its client has given up, and repeated elsewhere, changes nothing that has come after it.

use std::{
    io::{Read, Write},
    net::TcpStream,
};

use gridvault_api::RootRequest;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};

use super::{
    Second, Shell,
    overtaken::{
        BEGIN_UPLOAD, COMPLETE, KEEP_VERSIONS, PUT, PUT_NEWER, TAG, TAGS, is_of_an_object, overtake, stall_a_rule,
    },
};
use crate::{
    expiring::{faketime, grid_with_a_time_server},
    harness::Grid,
};

/// The client's timeout, after which it runs `slow` again, and then `next`.
fn give_up(shell: &Shell, slow: &str, stalls_at: fn(&RootRequest) -> bool, next: &str) -> String {
    overtake(shell, slow, stalls_at, &format!("sleep 3; {slow}; {next}"))
}

#[test]
fn r2_a_late_write_or_deletion_leaves_what_has_followed_it() {
    let grid = Grid::up("");
    let delete = "aws s3api delete-object --bucket $B --key a";
    for (name, set_up) in [("plain", ":"), ("versioned", KEEP_VERSIONS)] {
        for (verb, call) in [("put", PUT), ("delete", delete), ("complete", COMPLETE)] {
            let shell = Shell::new(&grid).with("B", format!("{name}-{verb}"));
            shell.run(&format!("aws s3 mb s3://$B; {set_up}; {PUT}; {BEGIN_UPLOAD}"));
            let answer = give_up(&shell, call, is_of_an_object, PUT_NEWER);
            assert_eq!(shell.run("gridvault get $B/a"), "newer", "{name} {verb}: {answer}");
            assert!(answer.contains("ServiceUnavailable") || verb == "complete", "{name} {verb}: {answer}");
        }
    }
    let shell = Shell::new(&grid).with("B", "absent");
    shell.run("aws s3 mb s3://$B");
    give_up(&shell, PUT, is_of_an_object, delete);
    grid.run("get absent/a").exits(3);
}

#[test]
fn r2_a_slow_request_that_nothing_has_overtaken_succeeds() {
    let grid = Grid::up("");
    for (bucket, set_up) in [("absent", ":"), ("there", PUT)] {
        let shell = Shell::new(&grid).with("B", bucket);
        shell.run(&format!("aws s3 mb s3://$B; {set_up}; echo -n newer >newer"));
        assert_eq!(overtake(&shell, PUT_NEWER, is_of_an_object, "sleep 3; aws s3 cp newer s3://$B/a2"), "");
        assert_eq!(shell.run("gridvault get $B/a"), "newer");
    }
}

#[test]
fn r2_a_late_change_to_a_hold_tags_a_part_or_a_bucket_undoes_no_later_one() {
    let grid = Grid::up("");
    let shell = Shell::new(&grid).with("B", "held");
    let hold = |status| format!("aws s3api put-object-legal-hold --bucket $B --key a --legal-hold Status={status}");
    shell.run(&format!("aws s3api create-bucket --bucket $B --object-lock-enabled-for-bucket; {PUT}; {}", hold("ON")));
    give_up(&shell, &hold("OFF"), is_of_an_object, &hold("ON"));
    grid.run("rm held/a").exits(77);
    give_up(&shell, TAG, is_of_an_object, &TAG.replace("red", "blue"));
    assert_eq!(shell.run(TAGS), "blue\n");

    shell.run(BEGIN_UPLOAD);
    let part =
        |file| format!("aws s3api upload-part --bucket $B --key a --upload-id $(cat id) --part-number 1 --body {file}");
    give_up(&shell, &part("newer"), |_| true, &part("part"));
    shell.run(COMPLETE);

    let shell = shell.with("B", "kept");
    shell.run(&format!("aws s3 mb s3://$B; {KEEP_VERSIONS}"));
    give_up(&shell, &KEEP_VERSIONS.replace("Enabled", "Suspended"), |_| true, KEEP_VERSIONS);
    shell.run("aws s3api get-bucket-versioning --bucket $B | grep Enabled");
    give_up(&shell, "aws s3api delete-bucket --bucket $B", |_| true, "aws s3 mb s3://$B");
    shell.run("aws s3api head-bucket --bucket $B");
}

#[test]
fn a_completion_that_was_given_up_can_be_repeated_after_a_collection() {
    let grid = Grid::up("");
    let shell = Shell::new(&grid).with("B", "collected");
    shell.run(&format!("aws s3 mb s3://$B; {BEGIN_UPLOAD}"));
    overtake(&shell, COMPLETE, is_of_an_object, &format!("gridvault gc; gridvault gc; {COMPLETE}"));
    assert_eq!(shell.run("gridvault get $B/a"), "old");
}

#[test]
fn r2_a_rule_that_has_been_removed_deletes_nothing_that_it_had_judged() {
    let grid = grid_with_a_time_server("now");
    let (_serving, shell) = Second::start(&grid, "");
    let rules = r#"{"Rules": [{"Status": "Enabled", "Prefix": "", "Expiration": {"Days": 1},
        "NoncurrentVersionExpiration": {"NoncurrentDays": 1}, "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 1}}]}"#;
    let upload = "aws s3api create-multipart-upload --bucket $B --key a";
    let set_ups =
        [("current", PUT.into()), ("older", format!("{KEEP_VERSIONS}; {PUT}; {PUT}")), ("upload", upload.into())];
    for (bucket, set_up) in &set_ups {
        shell.clone().with("B", bucket).run(&format!("aws s3 mb s3://$B; {set_up}"));
    }
    grid.shell(&format!("./clock '3 days'; {} FAKETIME=+3d gridvault clock --confirm --accept-misdated", faketime()))
        .succeeds();
    for (bucket, _) in set_ups {
        let shell = shell.clone().with("B", bucket);
        shell.run(&format!(
            "aws s3api put-bucket-lifecycle-configuration --bucket $B --lifecycle-configuration '{rules}'"
        ));
        stall_a_rule(&grid, || drop(shell.run("aws s3api delete-bucket-lifecycle --bucket $B")));
    }
    assert_eq!([grid.versions("current/a"), grid.versions("older/a")], [vec![1], vec![1, 2]]);
    shell.run("aws s3api list-multipart-uploads --bucket upload | grep UploadId");
}

fn presigned(shell: &Shell, before: &str, operation: &str) -> String {
    shell.run(&format!(
        r#"{before} /usr/bin/python3 -c 'import boto3, botocore.config, os
s3 = boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"], config=botocore.config.Config(signature_version="s3v4"))
print(s3.generate_presigned_url("{operation}", dict(Bucket="site", Key="a"), ExpiresIn=3600), end="")'"#
    ))
}

/// Returns once the endpoint's kernel has the request, with a function that waits for the status of its reply.
fn send(method: &str, url: &str) -> impl FnOnce() -> String + use<> {
    let (host, path) = url.trim_start_matches("http://").split_once('/').unwrap();
    let mut socket = TcpStream::connect(host).unwrap();
    write!(socket, "{method} /{path} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n").unwrap();
    move || {
        let mut reply = String::new();
        socket.read_to_string(&mut reply).unwrap();
        reply.split(' ').nth(1).unwrap().into()
    }
}

fn in_plain_text(shell: Shell) -> Shell {
    let url = shell.variables["AWS_ENDPOINT_URL"].replace("https", "http");
    shell.with("AWS_ENDPOINT_URL", url)
}

#[test]
fn r2_a_request_that_has_waited_in_a_frozen_endpoints_socket_deletes_nothing_newer() {
    let grid = Grid::up("");
    let (shell, (second, frozen)) = (Shell::new(&grid).with("B", "site"), Second::start(&grid, "--plain"));
    shell.run(&format!("aws s3 mb s3://$B; {PUT}; echo -n newer >newer"));
    let (url, pid) = (presigned(&in_plain_text(frozen), "", "delete_object"), Pid::from_raw(second.0.id() as i32));
    kill(pid, Signal::SIGSTOP).unwrap();
    let status = send("DELETE", &url);
    let went_on = std::thread::scope(|scope| scope.spawn(|| shell.run(&format!("sleep 3; {PUT_NEWER}"))).join());
    kill(pid, Signal::SIGCONT).unwrap();
    went_on.unwrap();
    assert_eq!((&*status(), &*shell.run("gridvault get site/a")), ("503", "newer"));
}

#[test]
fn r2_a_request_that_has_waited_in_its_clients_socket_deletes_nothing_newer() {
    let grid = Grid::up("");
    let shell = Shell::new(&grid).with("B", "site");
    let status = shell.run(&format!(
        r#"aws s3 mb s3://$B >/dev/null; {PUT} >/dev/null; /usr/bin/python3 -c 'import boto3, http.client, os, time
url = os.environ["AWS_ENDPOINT_URL"]
s3, held = (boto3.client("s3", endpoint_url=url) for _ in range(2))
def send_late(request, **_):
    link = http.client.HTTPConnection(url.removeprefix("http://"))
    link.connect()
    time.sleep(4)
    s3.put_object(Bucket="site", Key="a", Body=b"newer")
    link.request("DELETE", "/site/a", headers=dict(request.headers))
    print(link.getresponse().status, end="", flush=True)
    os._exit(0)
held.meta.events.register("before-send", send_late)
held.delete_object(Bucket="site", Key="a")'"#
    ));
    assert_eq!((&*status, &*shell.run("gridvault get site/a")), ("503", "newer"));
}

#[test]
fn an_endpoint_whose_clock_is_a_day_behind_serves_no_expired_url_and_blames_no_client() {
    let grid = Grid::up("");
    Shell::new(&grid).with("B", "site").run(&format!("aws s3 mb s3://$B; {PUT}"));
    let (_second, shell) = Second::start_with_clock(&grid, "--plain", "-1d");
    let (shell, yesterday) = (in_plain_text(shell), format!("LD_PRELOAD={} FAKETIME=-1d", super::faketime()));
    for clock in [&*yesterday, ""] {
        assert_eq!(send("GET", &presigned(&shell, clock, "get_object"))(), "503");
    }
    shell.run("grep ServiceUnavailable <(AWS_MAX_ATTEMPTS=1 aws s3api get-object --bucket site --key a out 2>&1)");
}
