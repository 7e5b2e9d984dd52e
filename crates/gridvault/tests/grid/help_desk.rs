//! Finding one file among many versions: `mount`, `diff`, `--at`, and restores of some paths.

use crate::harness::{Grid, Outcome};

pub const MOUNT: &str =
    "set -e; mkdir -p m; gridvault mount m $MOUNTED 2>mount.log & mounter=$!; trap 'kill $mounter || true' EXIT
    until mountpoint -q m; do kill -0 $mounter; sleep 0.05; done";

fn printed(outcome: Outcome) -> String {
    String::from_utf8(outcome.succeeds().stdout).unwrap()
}

#[test]
fn a_mount_shows_every_version_of_trees_streams_and_disks() {
    let grid = Grid::up("");
    let script = format!(
        r#"set -e; mkdir -p tree/many tree/a/b; (cd tree/many; seq 30000 | split -l 3 -a 24)
        head -c 5000000 /dev/urandom >tree/a/large; ln tree/a/large tree/link; ln -s a/b tree/symlink
        echo middle | dd of=tree/sparse bs=1 seek=300001 2>/dev/null; truncate -s 9M tree/sparse
        setfattr -n user.colour -v red tree/link; touch -d 1960-01-01 tree/a/b; echo odd >tree/$(printf 'odd\377')
        mkfs.ext4 -q -d tree/a tree/disk.img 16M >&2
        gridvault backup host/tree tree
        for key in host host host/latest host/7 host//x; do n=$((n + 1)); echo "$key $n" | gridvault put $key; done
        {MOUNT}
        diff -r --no-dereference tree m/host/tree/latest
        describe() {{ (cd $1; find . -printf '%p %y %m %U %T@ %l\n' | sort); }}
        test "$(describe tree)" = "$(describe m/host/tree/1)"
        test m/host/tree/1/link -ef m/host/tree/1/a/large
        cp m/host/tree/1/sparse copy; cmp copy tree/sparse; test $(stat -c %b copy) -lt 1000
        e2fsck -fn m/host/tree/1/disk.img >&2
        mkdir inner; mount -o loop,ro m/host/tree/1/disk.img inner; cmp inner/large tree/a/large; umount inner
        getfattr --only-values -n user.colour m/host/tree/1/link; echo
        echo $(LC_ALL=C ls m/host); cat m/host/1 m/host/latest m/host/%latest/latest m/host/%7/1 m/host/%/x/latest
        touch m/host/new 2>&1 | grep -o Read-only; cat m/host/3 m/none/latest 2>&1 | grep -c 'No such'
        exec 3<m/host/latest; echo newer | gridvault put host; until grep -q newer m/host/latest; do sleep 0.1; done; cat <&3
        kill $mounter; wait $mounter; ls m"#
    );
    let Some(outcome) = grid.shell_with_mounts(&script) else { return };
    let expected =
        "red\n% %7 %latest 1 2 latest tree\nhost 1\nhost 2\nhost/latest 3\nhost/7 4\nhost//x 5\nRead-only\n2\nhost 2\n";
    assert_eq!(printed(outcome), expected);
}

#[test]
fn a_mount_outlives_its_gateway_and_fails_on_a_version_that_is_deleted() {
    let grid = Grid::up("");
    let script = format!(
        r#"set -e; for key in kept gone; do head -c 30M /dev/urandom >$key; gridvault put a/$key $key; done; echo | gridvault put b
        gridvault token create reader --role read --prefix a/ --domain default >reader.toml; MOUNTED="--config reader.toml"
        {MOUNT}
        ls m; exec 3<m/a/gone/1 4<m/a/kept/1; dd bs=1000 count=1 <&3 >start; dd bs=1000 count=1 <&4 >whole
        gridvault rm a/gone; gridvault gc
        cat <&3 >>start || echo failed; cmp -n $(stat -c %s start) start gone; grep -c 'cannot read "a/gone"' mount.log >&2
        port=$(ss -Htnp | grep pid=$mounter, | awk '{{ print $5; exit }}')
        kill -9 $(ss -Hltnp src $port | grep -oP 'pid=\K[0-9]+' | grep -Fx "$(gridvault local ls --dir $(dirname $GRIDVAULT_CONFIG) --json | jq .[].pid)")
        cat <&4 >>whole; cmp whole kept; ls m/a
        exec 3<&- 4<&-; umount m; wait $mounter"#
    );
    let Some(outcome) = grid.shell_with_mounts(&script) else { return };
    assert_eq!(printed(outcome), "a\nfailed\nkept\n");
    assert!(grid.run("mount .").exits(1).stderr.contains("not empty"));
}

#[test]
fn a_file_is_found_by_time_pattern_and_version() {
    let grid = Grid::up("");
    let run = |script: &str| printed(grid.shell(&format!("set -e; {script}")));
    run("mkdir -p t/etc/sub t/home; for name in etc/a.conf etc/sub/b.conf etc/motd home/notes 'home/[x]' home/x mode; do echo $name >t/$name; done
        gridvault backup k t; sleep 1.1
        cp -p t/etc/motd was; echo etc/MOTD >t/etc/motd; touch -r was t/etc/motd; cp -p t/home/x x; mv x t/home/x
        rm -r t/etc/sub; echo more >>t/home/notes; chmod 600 t/mode; truncate -s 70000 t/new; echo end >>t/new
        gridvault backup k t");
    assert_eq!(run("gridvault diff k 1 v2"), "M etc/motd\n- etc/sub/\n- etc/sub/b.conf\nM home/notes\nm mode\n+ new\n");
    assert_eq!(run("gridvault diff k 2 1 etc/sub --json | jq -r .change; gridvault diff k 2 2"), "added\nadded\n");
    let versions_of = |path| run(&format!("gridvault files k {path} --versions --json | jq -c '[.version, .bytes]'"));
    assert_eq!(["etc/sub/b.conf", "/home/notes"].map(versions_of), ["[1,15]\n", "[1,11]\n[2,16]\n"]);
    grid.run("files k none --versions").exits(3);

    let first = "--at $(gridvault ls --versions --json | jq -r 'select(.version == 1).time')";
    assert_eq!(
        run(&format!("gridvault restore k - etc/motd {first}; gridvault restore k - etc/motd --at today")),
        "etc/motd\netc/MOTD\n"
    );
    run("gridvault restore k - new | cmp - t/new");
    let found = run(&format!(
        "gridvault restore k out '*.conf' 'home/[x]' 'h*/n?tes' etc/sub {first}; find out -type f | LC_ALL=C sort"
    ));
    assert_eq!(found, "out/etc/a.conf\nout/etc/sub/b.conf\nout/home/[x]\nout/home/notes\n");
    grid.run("restore k nowhere mode *.none").exits(3);
    assert!(grid.run("restore k nowhere /srv/t/mode").exits(3).stderr.contains("try \"mode\""));
    assert!(!grid.path("nowhere").exists());
    assert!(grid.run("restore k - etc").exits(1).stdout.is_empty());
    assert!(grid.run("rm k --at 2020-01-01").exits(3).stderr.contains("its oldest is"));
    grid.run("rm k --at 01/02/2027").exits(2);
    run(&format!("gridvault rm k {first}"));
    assert_eq!(grid.versions("k"), [2]);
}

#[test]
fn a_mount_with_a_secret_shows_no_plain_version_however_empty() {
    let script = r#"
        gridvault secret create secret; gridvault --secret secret put db -- echo dump
        gridvault put db --unsealed --allow-empty -- true
        mkdir m; gridvault --secret secret mount m & server=$!; trap "kill $server" EXIT
        until mountpoint -q m; do kill -0 $server; sleep 0.1; done
        cat m/db/1; ls -l m/db >&2 || :; cat m/db/latest || echo refused"#;
    crate::odd_files::assert_prints(script, "dump refused");
}

#[test]
fn a_pattern_goes_by_characters_and_may_have_an_empty_choice() {
    let script = r#"
        mkdir in; touch in/{Muller,Müller,Mäller,notes,notes.bak,'a\xfcb'}; gridvault backup tree in
        for pattern in 'M?ller' 'M[uü]ller' 'M[!ü]ller' 'notes{,.bak}' 'a\\xfc*'; do
            rm -rf out; gridvault restore tree out "$pattern"; ls out | wc -l
        done"#;
    crate::odd_files::assert_prints(script, "3 2 2 2 1");
}

#[test]
fn diff_lists_a_file_whose_content_has_changed_under_the_same_stamp() {
    let script = r#"
        new_ext4 in; echo 'the original text' >in/ledger; echo same >in/other; gridvault backup tree in; umount in
        sed -i 's/the original text/the 0riginal text/' in.img; mount -o loop in.img in
        gridvault backup tree in --read-all; gridvault diff tree 1 2"#;
    crate::odd_files::assert_prints(script, "M ledger");
}

#[test]
fn diff_lists_hard_links_that_were_regrouped_and_not_those_of_a_copy() {
    let script = r#"
        mkdir in; for name in a c d; do echo same >in/$name; done; touch -r in/a in/*; ln in/a in/b; ln in/d in/e
        gridvault backup tree in; cp -a in copy; gridvault backup tree copy; gridvault diff tree 1 2
        cp -p --remove-destination in/a in/b; ln -f in/a in/c; rm in/d; gridvault backup tree in; gridvault diff tree 1 3"#;
    crate::odd_files::assert_prints(script, "m b m c - d");
}

#[test]
fn diff_lists_only_the_hard_link_that_was_replaced() {
    let script = r#"
        mkdir in; echo old >in/a; ln in/a in/b; ln in/a in/c; gridvault backup tree in
        rm in/a; echo newer >in/a; gridvault backup tree in; gridvault diff tree 1 2"#;
    crate::odd_files::assert_prints(script, "M a");
}

#[test]
fn what_a_backup_could_not_read_does_not_pass_for_absent() {
    let script = r#"
        mkdir -p in/{alice,bob}; touch in/{notes,gone,alice/thesis.odt,bob/letter}; gridvault backup tree in
        rm in/gone; chmod 0 in/alice/thesis.odt in/bob; echo 1 >in/alice/thesis.odt
        setpriv --bounding-set=-dac_override,-dac_read_search gridvault backup tree in || echo $?
        gridvault restore tree out '*.odt' || echo $?; gridvault restore tree out '*.doc' --version 1 || echo $?
        for versions in '1 2' '2 1'; do gridvault diff tree $versions --json | jq -r 'select(.path != "bob") | .change'; done"#;
    let in_a_mount = "for path in alice/thesis.odt bob/letter gone; do stat m/tree/2/$path 2>&1 | grep -oE 'error|No such' || true; done";
    let expected = "1 1 3 missing missing removed missing missing added error error No such";
    crate::odd_files::assert_prints(&format!("{script}\n({MOUNT}\n{in_a_mount})"), expected);
}

#[test]
fn diff_lists_what_neither_backup_could_read() {
    let script = r#"
        back_up() { setpriv --bounding-set=-dac_override,-dac_read_search gridvault backup tree in || :; }
        mkdir -p in/closed; touch in/{locked,notes}; chmod 0 in/{closed,locked}; back_up
        touch in/{more,new}; chmod 0 in/new; back_up; gridvault diff tree 1 2"#;
    crate::odd_files::assert_prints(script, "? closed/ ? locked + more ? new");
}

#[test]
fn what_is_absent_from_a_folder_whose_attributes_could_not_be_read_is_absent() {
    // Linux cannot list over 64 KiB of names.
    let script = r#"
        mkdir in; mount -t tmpfs none in; mkdir in/{full,empty}; touch in/full/{kept,gone}; gridvault backup tree in
        rm in/full/gone; for n in {1..300}; do setfattr -n trusted.$(printf %0240d $n) in/{full,empty}; done
        gridvault backup tree in || echo $?
        gridvault diff tree 1 2 --json | jq -r 'select(.path == "full/gone") | .change'
        gridvault restore tree out full/gone || echo $?"#;
    let in_a_mount = "ls m/tree/2/empty && echo listed";
    crate::odd_files::assert_prints(&format!("{script}\n({MOUNT}\n{in_a_mount})"), "1 removed 3 listed");
}

#[test]
fn a_time_is_refused_where_the_dates_contradict_the_order_of_versions() {
    let grid = Grid::up("--nodes 12");
    for (night, error) in [(1, "-3d"), (2, "-1d"), (3, "-10d"), (4, "+0")] {
        grid.local("down").succeeds();
        grid.shell(&crate::clocks::with_clock(error, "local up --dir grid")).succeeds();
        grid.run(&format!("put db -- echo {night}")).succeeds();
    }
    let said = grid.shell("gridvault get db --at '2 days ago'").exits(1).text();
    assert!(said.contains("before version 3") && said.contains("a clock was wrong"), "{said}");
    grid.shell("gridvault get db --at '1 hour ago'").exits(1);
    assert_eq!(grid.run("get db --at now").succeeds().stdout, b"4\n");
}

#[test]
fn a_mount_shows_what_lies_under_a_key_that_two_domains_have_and_neither_of_those() {
    let script = r#"
        gridvault token create other --role write --domain other --out other.toml
        gridvault put web -- echo 1; gridvault put web/etc -- echo etc
        for _ in 1 2; do gridvault --config other.toml put web -- echo theirs; done
        mkdir m; gridvault mount m & server=$!; trap "kill $server" EXIT
        until mountpoint -q m; do kill -0 $server; sleep 0.1; done
        ls m/web; cat m/web/etc/latest; cat m/web/{1,2,3} || echo refused"#;
    crate::odd_files::assert_prints(script, "etc etc refused");
}
