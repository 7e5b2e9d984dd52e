//! Backups that a tenant's secret seals, through the command line.

use std::{
    fs,
    io::{Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
};

use crate::harness::{Grid, MIB};

const MARKER: &str = "payroll-of-march";

/// Makes the secret `own`, and a folder with a large and a small file. Nothing compresses, so the marker would show.
fn grid_with_files(flags: &str) -> Grid {
    let grid = Grid::up(flags);
    grid.run("secret create own").succeeds();
    fs::create_dir(grid.path("folder")).unwrap();
    for (name, bytes) in [("large", 6 * MIB as usize), (MARKER, 5000)] {
        let mut data = vec![0; bytes];
        rand::fill(&mut data[..]);
        data.chunks_exact_mut(bytes.min(200_000)).for_each(|it| it[..MARKER.len()].copy_from_slice(MARKER.as_bytes()));
        fs::write(grid.path("folder").join(name), data).unwrap();
    }
    grid
}

/// Writes `tapped.toml`, for a client all of whose traffic is recorded.
fn tap(grid: &Grid) -> Arc<Mutex<Vec<u8>>> {
    let (listener, gateway) = (TcpListener::bind("127.0.0.1:0").unwrap(), grid.endpoint());
    let config = format!("gateways = ['{}']\ndiscover = false\n", listener.local_addr().unwrap());
    fs::write(grid.path("tapped.toml"), config).unwrap();
    let record = Arc::<Mutex<Vec<u8>>>::default();
    let relay = |mut from: TcpStream, mut to: TcpStream, record: Arc<Mutex<Vec<u8>>>| {
        let mut packet = vec![0; 1 << 16];
        while let Ok(length @ 1..) = from.read(&mut packet) {
            record.lock().unwrap().extend(&packet[..length]);
            drop(to.write_all(&packet[..length]));
        }
        drop(to.shutdown(Shutdown::Both));
    };
    let shared = record.clone();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let far = TcpStream::connect(&gateway).unwrap();
            for (from, to) in [(&near, &far), (&far, &near)] {
                let (from, to, record) = (from.try_clone().unwrap(), to.try_clone().unwrap(), shared.clone());
                thread::spawn(move || relay(from, to, record));
            }
        }
    });
    record
}

#[test]
fn no_plain_text_of_a_sealed_backup_is_on_any_disk_or_wire() {
    let grid = grid_with_files("--nodes 12 --insecure");
    let wire = tap(&grid);
    let shows = |flags: &str, key: &str| {
        let run =
            |line: &str| grid.run(&format!("--config tapped.toml {flags} {}", line.replace("KEY", key))).succeeds();
        for _ in 0..2 {
            run("put KEY/file folder/large");
            run(&format!("put KEY/small folder/{MARKER}"));
            run("backup KEY/folder folder");
        }
        assert!(run("files KEY/folder").text().contains(MARKER));
        drop(["get KEY/file KEY.file", "restore KEY/folder KEY", "verify KEY/folder"].map(run));
        grid.shell(&format!("cmp folder/large {key}.file && diff -r folder {key}")).succeeds();
        fs::write(grid.path("wire"), &*wire.lock().unwrap()).unwrap();
        ["wire", "grid"].map(|place| grid.shell(&format!("grep -rqsF {MARKER} {place}")).code == Some(0))
    };
    assert_eq!(shows("--secret own", "sealed"), [false; 2]);
    assert_eq!(shows("--unsealed", "plain"), [true; 2]);
}

#[test]
fn a_missing_or_wrong_secret_is_a_clear_error_with_no_output() {
    let grid = grid_with_files("--nodes 12");
    grid.run("secret create other").succeeds();
    for line in ["put file folder/large", "put file folder/large", "backup folder folder", "backup folder folder"] {
        grid.run(&format!("{line} --secret own")).succeeds();
    }
    for (flags, says) in [("", "name its file"), ("--secret other", "and this one is"), ("--secret absent", "No such")]
    {
        for line in ["get file out", "restore folder out", "files folder"] {
            let said = grid.shell(&format!("gridvault {line} {flags} >stdout")).exits(77).text();
            assert!(said.contains(says), "{said}");
            grid.shell("test ! -e out -a ! -s stdout").succeeds();
        }
    }
    assert!(grid.run("get file out --secret own").succeeds().text().contains("was sealed at 20"));

    // The provider, who has no secret, still verifies, expires and collects.
    grid.run("verify folder --secret other").exits(77);
    assert!(grid.run("verify folder").succeeds().text().contains("Without --secret"));
    drop(
        ["expire file --keep-last 1", "expire folder --keep-last 1", "gc --audit"]
            .map(|line| grid.run(line).succeeds()),
    );
    assert_eq!((grid.versions("file"), grid.versions("folder")), (vec![2], vec![2]));
    grid.shell("gridvault restore folder back --secret own && diff -r folder back").succeeds();

    grid.run("backup folder folder --passphrase-file own").exits(77);
    assert!(grid.run("ls folder").succeeds().text().contains("(sealed)"));
    assert!(grid.run("put file -- echo plain").exits(77).text().contains("is sealed"));
    grid.run("put file --unsealed -- echo plain").succeeds();
    grid.run("backup folder folder --unsealed").succeeds();
    assert!(grid.run("files folder --secret own").exits(77).text().contains("--unsealed"));
    grid.run("files folder --secret own --unsealed").succeeds();
    grid.shell("gridvault backup folder folder --secret own && gridvault verify folder --secret own").succeeds();
}

#[test]
fn a_passphrase_can_be_changed_and_the_paper_copy_needs_none() {
    let grid = Grid::up("--nodes 12");
    grid.shell(r"echo first >old; printf 'second\r\n' >new; printf second >same").succeeds();
    grid.run("secret create grid/locked --passphrase-file old").succeeds();
    grid.run("secret create grid/locked").exits(1);
    grid.shell(r#"test $(stat -c %a grid/locked) = 600 && echo 'secret = "locked"' >>grid/client.toml"#).succeeds();
    grid.up_again();
    assert!(grid.run("put key old").exits(77).text().contains("--passphrase-file"));
    grid.run("put key old --passphrase-file old").succeeds();
    assert!(!grid.run("token create tenant --role read").succeeds().text().contains("locked"));
    grid.run("secret passphrase --passphrase-file old --new-passphrase-file new").succeeds();
    assert!(grid.run("get key --passphrase-file old").exits(77).text().contains("passphrase is wrong"));
    grid.shell("gridvault secret print --passphrase-file same | grep -v '^#' | tr 'A-Z0 ' 'a-zo-' >typed").succeeds();
    grid.shell("gridvault get key --secret typed | cmp - old").succeeds();
}

#[test]
fn a_domain_that_requires_a_secret_takes_no_plain_byte() {
    let grid = grid_with_files("--nodes 12 --insecure");
    let wire = tap(&grid);
    grid.run("domain set default --require-secret").succeeds();
    grid.settle();
    for line in ["put key folder/large", &format!("put key folder/{MARKER}"), "backup key folder"] {
        assert!(grid.run(&format!("--config tapped.toml {line}")).exits(77).text().contains("only sealed"));
        let sent = std::mem::take(&mut *wire.lock().unwrap());
        assert!(sent.len() < 5000 && !String::from_utf8_lossy(&sent).contains(MARKER));
    }
    grid.run("put key folder/large --secret own").succeeds();
    grid.run("put empty /dev/null --allow-empty --secret own").succeeds();
    grid.run("domain set default --require-secret=false").succeeds();
    grid.settle();
    grid.run("put key folder/large --unsealed").succeeds();
}

#[test]
fn a_token_that_has_sealed_stores_no_plain_text_under_any_key_unless_that_is_meant() {
    let script = r#"
        gridvault secret create secret; mkdir in; echo 1 >in/file
        gridvault token create other --role append --domain default --out other.toml
        gridvault put db/00 in/file
        gridvault --config other.toml put db/01 in/file; gridvault --secret secret put db/02 in/file; gridvault rm db/02
        # A key comes again, is the next of an unknown form, or is like no other.
        for key in db/01 db/03 db/270105 unrelated; do
            gridvault put $key in/file || echo $?; gridvault backup $key in || echo $?
        done
        gridvault put db/03 in/file --unsealed; gridvault put db/03 in/file || echo $?
        gridvault --config other.toml put db/04 in/file; gridvault ls --versions --json | wc -l"#;
    crate::odd_files::assert_prints(script, "77 77 77 77 77 77 77 77 77 4");
}

#[test]
fn a_new_tokens_plain_backup_does_not_follow_a_sealed_one_of_its_series_unless_that_is_meant() {
    let script = r#"
        gridvault secret create secret; mkdir in; echo 1 >in/file
        gridvault token create new --role append --domain default --out new.toml
        new() { gridvault --config new.toml "$@" $flags; }
        for nights in 'a a a' 'b/2027-01-03 b/2027-01-04 b/2027-01-05' 'c/red c/green c/blue --series c'; do
            read -r first second third flags <<<$nights
            gridvault --secret secret put $first in/file $flags
            new put $second in/file || echo $?; new backup $second in || echo $?
            new put $second in/file --unsealed; new put $third in/file
        done
        gridvault ls --versions --json | wc -l"#;
    crate::odd_files::assert_prints(script, "77 77 77 77 77 77 9");
}
