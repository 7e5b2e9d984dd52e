//! Hostile clients get a clear error, store nothing wrong and take no node down.

use std::{
    io::{Read, Write},
    net::{Shutdown, TcpStream},
    time::Duration,
};

use bytes::Bytes;
use gridvault_api::{
    Answer, BlockApi, Error, MAX_ADDRESSES, NewBlock, Pace, QueryIntent, RequestId, Retention, RootRequest,
};
use gridvault_block::{Address, Block, Codec, Compressed, Epoch, MAX_CHILDREN, MAX_DATA_BYTES, Receipt, Salt, Subtree};

use crate::harness::{Grid, MIB, data, recipe, wait_until};

fn block(salt: Salt, data: impl Into<Bytes>, children: &[Receipt]) -> NewBlock {
    let block = Block { data: data.into(), children: children.iter().map(Receipt::child).collect() };
    NewBlock { address: block.address(salt), children: children.to_vec(), compressed: Compressed::raw(block.data) }
}

#[track_caller]
fn assert_invalid<T: std::fmt::Debug>(case: &str, outcome: Result<T, Error>) {
    assert!(matches!(&outcome, Err(Error::Invalid(why)) if !why.is_empty()), "{case}: {outcome:?}");
}

#[track_caller]
fn assert_unharmed(grid: &Grid) {
    assert!(grid.processes().iter().all(|process| process.pid.is_some()));
    grid.assert_restores(&[grid.back_up("afterwards", recipe(99, 4 * MIB))]);
    grid.settle();
}

#[test]
fn empty_and_huge_keys_are_refused() {
    let grid = Grid::up("");
    for key in [String::new(), "k".repeat(100_000)] {
        for verb in ["put", "get", "rm"] {
            assert!(grid.command(verb).argument(&key).run().exits(2).stderr.contains("key"));
        }
    }
    assert!(grid.run("ls --json").json_lines().is_empty());
    for key in ["k".repeat(2048), "späť/../ \"a\"\n".into()] {
        grid.command("put").argument(&key).feed(&b"odd"[..]).succeeds();
        assert_eq!(grid.command("get").argument(&key).run().succeeds().stdout, b"odd");
    }
}

#[tokio::test]
async fn bad_blocks_are_refused_and_not_stored() {
    let grid = Grid::up("");
    let (gateway, salt) = (grid.gateway(), grid.salt().await);
    let leaf = gateway.write(vec![block(salt, "leaf", &[])], Pace::Prompt).await.unwrap()[0];
    let nothing = Receipt { address: Address([7; 32]), ..leaf };
    let zeros =
        |length| NewBlock { compressed: Compressed::new(&vec![0; length].into()), ..block(salt, vec![0; length], &[]) };
    let bomb = zeros(256 << 20);
    let garbled = Compressed { codec: Codec::Zstd, data_bytes: 7, bytes: "garbled".into() };
    let cases = [
        ("oversized", block(salt, vec![1; MAX_DATA_BYTES + 1], &[])),
        ("larger than a message", block(salt, vec![1; 16 << 20], &[])),
        ("wrong address", NewBlock { address: block(salt, "other", &[]).address, ..block(salt, "bytes", &[]) }),
        ("bomb", bomb.clone()),
        ("bomb that lies", NewBlock { compressed: Compressed { data_bytes: 1000, ..bomb.compressed }, ..zeros(1000) }),
        ("not zstd", NewBlock { compressed: garbled, ..block(salt, "garbled", &[]) }),
        ("forged MAC", block(salt, "a", &[Receipt { mac: [0; 16], ..leaf }])),
        ("forged size", block(salt, "b", &[Receipt { subtree: Subtree::leaf(5), ..leaf }])),
        ("forged epoch", block(salt, "c", &[Receipt { epoch: Epoch(1 << 40), ..leaf }])),
        ("pointer to nothing", block(salt, "d", &[leaf, nothing])),
        ("too many children", block(salt, "e", &vec![leaf; MAX_CHILDREN + 1])),
    ];
    for (case, bad) in cases {
        let address = bad.address;
        assert_invalid(case, gateway.write(vec![bad], Pace::Prompt).await);
        assert_eq!(gateway.query(vec![address], QueryIntent::Find).await, Ok(vec![Answer::Missing]), "{case}");
        assert!(matches!(gateway.read(vec![address], &|_| Ok(())).await, Err(Error::NotFound(_))), "{case}");
    }
    assert_invalid("forged renewal", gateway.renew(vec![nothing]).await);
    assert_invalid("too many questions", gateway.query(vec![leaf.address; MAX_ADDRESSES + 1], QueryIntent::Find).await);

    let mut top = leaf;
    for _ in 0..32 {
        top = gateway.write(vec![block(salt, "", &[top])], Pace::Prompt).await.unwrap()[0];
    }
    assert_invalid("too high", gateway.write(vec![block(salt, "", &[top])], Pace::Prompt).await);
    assert_eq!(grid.status().blocks, 33);
    assert_unharmed(&grid);
}

#[tokio::test]
async fn a_root_needs_a_genuine_receipt_and_is_applied_once() {
    let grid = Grid::up("");
    let (gateway, salt) = (grid.gateway(), grid.salt().await);
    let leaf = gateway.write(vec![block(salt, "leaf", &[])], Pace::Prompt).await.unwrap()[0];
    let request = |id, receipt, metadata: Vec<u8>| {
        RootRequest::new(
            RequestId([id; 16]),
            leaf.epoch,
            "key".parse().unwrap(),
            Retention::from_marks(receipt, metadata.into()),
        )
    };
    let nothing = Receipt { address: Address([7; 32]), ..leaf };
    assert_invalid("root of nothing", gateway.commit(Vec::new(), request(1, nothing, vec![]), &|| true).await);
    assert_invalid("huge metadata", gateway.commit(Vec::new(), request(2, leaf, vec![0; 1 << 20]), &|| true).await);
    grid.run("get key").exits(3);

    let root = gateway.commit(Vec::new(), request(3, leaf, vec![]), &|| true).await.unwrap();
    assert_eq!(gateway.commit(Vec::new(), request(3, leaf, vec![]), &|| true).await.unwrap(), root);
    assert_eq!(grid.run("ls --versions --json").json_lines().len(), 1);
    assert_unharmed(&grid);
}

/// An HTTP/2 connection that makes one gRPC call with this body, whether or not that is a message.
fn call(method: &str, body: &[u8]) -> Vec<u8> {
    let frame = |kind: u8, flags: u8, stream: u32, payload: &[u8]| {
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
    };
    let path = format!("/gridvault.v1.Blocks/{method}");
    let headers = [(":method", "POST"), (":scheme", "http"), (":path", &path), ("content-type", "application/grpc")];
    let literal = |(name, value): (&str, &str)| {
        [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()].concat()
    };
    let (settings, headers) = (frame(4, 0, 0, &[]), frame(1, 4, 1, &headers.map(literal).concat()));
    [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(), settings, headers, frame(0, 1, 1, body)].concat()
}

fn message(declared_bytes: u32, bytes: &[u8]) -> Vec<u8> {
    [&[0], &declared_bytes.to_be_bytes()[..], bytes].concat()
}

/// Every TCP port on which a process listens.
fn ports_of(pid: u32) -> Vec<u16> {
    let links = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten();
    let links: Vec<_> = links.filter_map(|entry| std::fs::read_link(entry.path()).ok()).collect();
    let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let port = |line: &str| {
        let fields: Vec<_> = line.split_whitespace().collect();
        let listens = fields[3] == "0A" && links.contains(&format!("socket:[{}]", fields[9]).into());
        listens.then(|| u16::from_str_radix(&fields[1][9..], 16).unwrap())
    };
    sockets.lines().skip(1).filter_map(port).collect()
}

#[test]
fn garbage_and_truncated_messages_on_any_port_take_no_node_down() {
    let grid = Grid::up("");
    let whole = call("Query", &message(34, &[&[0x0a, 32][..], &[7; 32]].concat()));
    let mut inputs = vec![
        b"GET / HTTP/1.1\r\n\r\n".to_vec(),
        vec![0; 100_000],
        vec![0xff; 100_000],
        data(recipe(0, MIB)),
        call("Write", &message(1000, b"cut short")),
        call("Write", &message(u32::MAX, b"")),
        call("Write", &message(4, &[0xff; 4])),
        call("Query", &message(3, &[0x0a, 1, 7])),
        call("LookUp", &message(0, b"")),
        call("WriteRoot", &message(0, b"")),
        call("NoSuchMethod", &message(0, b"")),
    ];
    inputs.extend((0..whole.len()).step_by(7).map(|length| whole[..length].to_vec()));

    let processes = grid.processes();
    let one_of_each = ["node", "coordinator"].map(|role| processes.iter().find(|it| it.role == role).unwrap());
    let ports: Vec<_> = one_of_each.iter().flat_map(|process| ports_of(process.pid.unwrap())).collect();
    assert!(ports.len() >= 2, "{ports:?}");
    let mut silent = Vec::new();
    for port in ports {
        for input in &inputs {
            // The node may hang up at any point, so nothing here needs to succeed.
            let mut socket = TcpStream::connect(("127.0.0.1", port)).unwrap();
            socket.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
            socket.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
            let _ = socket.write_all(input).and_then(|()| socket.read_to_end(&mut Vec::new()));
            let _ = socket.shutdown(Shutdown::Both);
        }
        silent.extend((0..50).map(|_| TcpStream::connect(("127.0.0.1", port)).unwrap()));
    }
    assert_eq!(grid.status().blocks, 0);
    assert_unharmed(&grid);
}

#[test]
fn a_client_that_vanishes_leaves_no_backup_and_its_blocks_are_collected() {
    let grid = Grid::up("");
    let mut client = grid.command("put vanished").spawn();
    client.stdin.as_mut().unwrap().write_all(&data(recipe(0, 100 * MIB))).unwrap();
    wait_until("some blocks are stored", || grid.status().blocks > 0);
    client.kill().unwrap();
    client.wait().unwrap();

    grid.run("get vanished").exits(3);
    // A write that is still on its way could come after the collection has begun, and would be left for the next.
    let mut before = None;
    wait_until("its last writes have arrived", || {
        std::thread::sleep(std::time::Duration::from_secs(1));
        let status = grid.status();
        before.replace(status.blocks) == Some(status.blocks) && status.settled
    });
    grid.run("gc").succeeds();
    assert_eq!(grid.status().blocks, 0);
    assert_unharmed(&grid);
}

#[test]
fn root_rebuilds_no_registry_that_its_coordinator_could_not_read() {
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let grid = Grid::up("");
    grid.shell("mkdir -m 755 service; chown nobody service; install -D -o nobody /dev/null shared/map.register")
        .succeeds();
    for folder in ["service", "service/registry", "shared"] {
        let refused = grid.run(&format!("coordinator rebuild --insecure --folder {folder} --node 127.0.0.1:1"));
        assert!(refused.exits(1).stderr.contains("run this as that user"));
    }
    assert_eq!(grid.shell("ls -A service").succeeds().stdout, b"");
}

#[test]
fn endless_configurations_and_sizes_beyond_counting_are_refused() {
    let grid = Grid::up("--nodes 12 --slots-per-node 1");
    grid.shell("mkdir -m 700 huge; cd huge; umask 77; truncate -s 2M authority.pem certificate.pem key.pem token.key")
        .succeeds();
    std::fs::write(grid.path("budget.toml"), "[settings]\nbudget = '99999999999TiB'").unwrap();
    for (line, code, words) in [
        ("--config /dev/zero ls", 1, "at most 1 MiB"),
        ("node run /dev/zero", 1, "at most 1 MiB"),
        ("coordinator run /dev/zero", 1, "at most 1 MiB"),
        ("s3 run /dev/zero", 1, "at most 1 MiB"),
        ("sync --to /dev/zero", 1, "at most 1 MiB"),
        ("domain set default --copies-from /dev/zero", 1, "at most 1 MiB"),
        ("coordinator run --credentials huge", 1, "at most 1 MiB"),
        ("--secret /dev/zero put key -- echo", 77, "at most 1 MiB"),
        ("domain set default --quota 99999999999TiB", 2, "under 16EiB"),
        ("coordinator run --budget 99999999999TiB", 2, "under 16EiB"),
        ("coordinator run budget.toml", 1, "under 16EiB"),
    ] {
        let outcome = grid.run(line);
        assert!(outcome.code == Some(code) && outcome.stderr.contains(words), "{line}: {}", outcome.text());
    }
}

#[test]
fn a_coordinator_says_what_it_uses_for_a_setting_beyond_its_limit() {
    let grid = Grid::up("--nodes 12 --slots-per-node 1");
    let said = |flags| grid.run(&format!("coordinator run --credentials nowhere {flags}")).exits(1).stderr;
    let beyond = said("--slots-per-node 1000000 --postpone-at-most 1ms");
    assert!(beyond.contains("using 256 instead") && beyond.contains("using 3s instead"), "{beyond}");
    assert!(!said("--slots-per-node 256 --postpone-at-most 3s").contains("its limit"));
}
