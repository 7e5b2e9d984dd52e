//! A backup of a directory leaves out what its user meant it to, and names all else that it leaves out.

use crate::{
    harness::Grid,
    odd_files::{assert_prints, through_fuse},
};

#[test]
fn an_exclusion_means_what_its_writer_meant_or_is_refused() {
    let script = r#"
        top=$PWD; mkdir -p real/secret real/#recycle other; ln -s real link; touch real/{file,secret/x,#recycle/x}
        printf '\xef\xbb\xbfsecret/\r\n' >bom; printf '# Schl\xfcssel\nsecret/\n' >latin1; echo "$top/real/secret" >absolute
        try() {
            if (cd $1; gridvault backup try "${@:2}" 2>$top/said); then gridvault files try | grep -oP '\S+(?=/x$)'
            else grep -oP 'write \S+' said; fi
        }
        try . real --exclude-from bom; try . real --exclude-from latin1
        try real . --exclude ./secret; try link . --exclude "$top/link/secret"
        try other ../real --exclude "$top/real/secret"; try other ../real --exclude ../real/secret/
        try . real --exclude '#recycle'
        try . real --exclude real/secret; try . real --exclude-from absolute
        try . real --exclude secert >&2; grep -c 'warning: .*secert.* left nothing out' said
        gridvault backup try real --exclude-from /dev/zero 2>&1 | grep -o 'at most 1 MiB'"#;
    let expected = r#"secret write "/secret" write "/secret" 1 at most 1 MiB"#;
    assert_prints(script, &("#recycle ".repeat(6) + expected));
}

#[test]
fn patterns_and_lists_of_them_count_in_the_order_given() {
    let script = r#"
        mkdir -p in/cache; touch in/file in/cache/{junk,keep.db}; echo '!cache/keep.db' >keep; echo '*.db' >drop
        try() { gridvault backup try in "$@"; gridvault files try | grep -o 'keep.db\|junk' || echo none; }
        try --exclude cache/ --exclude-from keep
        try --exclude junk --exclude '!*.db' --exclude-file drop
        try --exclude-from drop --exclude junk --exclude '!*.db'"#;
    assert_prints(script, "keep.db none keep.db");
}

#[test]
fn a_mount_that_hangs_does_not_hold_up_a_backup_that_leaves_it_out() {
    let script = r#"
        mkdir -p in/nas remote; echo data >in/file
        bindfs -f -o attr_timeout=0 remote in/nas & server=$!; trap "kill -9 $server" EXIT
        until mountpoint -q in/nas; do kill -0 $server; sleep 0.1; done; kill -STOP $server
        for flags in '--exclude /nas' '--exclude nas/' "--exclude $PWD/in/nas" -x; do
            timeout -s KILL 120 gridvault backup home in $flags; gridvault files home | wc -l
        done"#;
    assert_prints(script, "1 1 1 2");
}

#[test]
fn a_mount_that_hangs_is_named_unless_only_a_pattern_leads_to_it() {
    let script = r#"
        mkdir -p in/nas remote other; echo data >other/file
        bindfs -f -o attr_timeout=0 remote in/nas & server=$!; trap "kill -9 $server" EXIT
        until mountpoint -q in/nas; do kill -0 $server; sleep 0.1; done; kill -STOP $server
        timeout -s KILL 120 gridvault backup other other --exclude "$PWD/in/nas/*"
        timeout -s KILL 120 gridvault --timeout 3s backup home in 2>said || echo $?; grep -oP '\S+(?= has not answered)' said
        gridvault ls --json | wc -l"#;
    assert_prints(script, r#"1 "in/nas" 1"#);
}

/// The kernel keeps a process until its FUSE server has answered, so the server does once the failure is told.
#[test]
fn a_read_that_hangs_is_named() {
    let quirks = r#"
    def read(self, path, size, offset, fh):
        while "answered" not in open("said").read(): __import__("time").sleep(0.1)
        return os.pread(fh, size, offset)"#;
    let script = r#"
        echo data >real/file
        for command in 'backup key view' 'put key view/file'; do
            gridvault --timeout 3s $command 2>said || echo $?; grep -oP '\S+(?= has not answered)' said
        done"#;
    assert_prints(&(through_fuse(quirks) + script), r#"1 "view/file" 1 "view/file""#);
}

#[test]
fn one_file_system_takes_in_subvolumes_and_names_what_it_stores_empty() {
    let script = r#"
        truncate -s 200M image; mkfs.btrfs -q image >&2; mkdir disk; mount -o loop image disk
        btrfs -q subvolume create disk/live; btrfs -q subvolume create disk/live/machines; mkdir disk/live/tmp
        mount -t tmpfs none disk/live/tmp; touch disk/live/{file,machines/x,tmp/x}
        btrfs -q subvolume snapshot -r disk/live disk/live/night
        for source in 'disk/live -x' disk/live/night; do
            key=${source% *}; gridvault backup $key $source 2>said; grep -oP '^warning: "\./\K\w+(?=.*left out)' said
            gridvault files $key | grep -o '\S*/\S*' || echo none
        done"#;
    assert_prints(script, "night tmp machines/x machines none");
}

const WITHOUT_ATTRIBUTES: &str = r#"
    def listxattr(self, path):
        if "get" not in os.path.basename(path): raise fusepy.FuseOSError(errno.EIO)
        return ["user.bad", "user.good"]
    def getxattr(self, path, name, position=0):
        if name != "user.good": raise fusepy.FuseOSError(errno.EACCES if name == "user.bad" else errno.ENODATA)
        return b"good""#;

#[test]
fn attributes_that_cannot_be_read_cost_no_content() {
    let script = r#"
        echo 1 >real/list; echo 2 >real/get
        gridvault backup share view --replace || echo $?; gridvault files share | grep -c 'missing.*attributes'
        gridvault restore share out || echo $?; cat out/{list,get}; getfattr --only-values -n user.good out/get; echo
        gridvault backup share view --allow-missing-attributes --replace; restored share list"#;
    assert_prints(&(through_fuse(WITHOUT_ATTRIBUTES) + script), "1 3 1 1 2 good 1");
}

#[test]
fn a_pattern_that_may_begin_in_the_current_folder_or_at_the_top_is_refused() {
    let grid = Grid::up("--nodes 12");
    grid.shell("mkdir home; cd home; mkdir -p alice/tmp tmp cache; touch alice/tmp/junk tmp/wanted cache/old")
        .succeeds();
    let refused = grid.shell("cd home/alice; gridvault backup home .. --exclude ./tmp 2>&1; test $? != 0").succeeds();
    assert!(refused.text().contains(r#"write "/alice/tmp" or "/tmp""#), "{}", refused.text());
    grid.shell("cd home/alice; gridvault backup home .. --exclude /alice/tmp --exclude ./cache").succeeds();
    let listed = grid.run("files home").succeeds().text();
    assert_eq!(["wanted", "junk", "old"].map(|name| listed.contains(name)), [true, false, false]);
}

#[test]
fn a_source_or_a_cache_under_a_mount_that_hangs_is_given_up() {
    let script = r#"
        mkdir -p nas remote/home; echo data | tee remote/home/file file >&2
        bindfs -f -o attr_timeout=0 remote nas & server=$!; trap "kill -9 $server" EXIT
        until mountpoint -q nas; do kill -0 $server; sleep 0.1; done; kill -STOP $server
        for line in 'put key nas/home/file' 'backup key nas/home --exclude tmp' 'backup key remote --exclude-from nas/list'; do
            timeout -s KILL 120 gridvault --timeout 3s $line 2>said || echo $?; grep -oP '\S+(?= has not answered)' said
        done
        timeout -s KILL 120 gridvault --timeout 3s --secret nas/secret put key file || echo $?
        XDG_CACHE_HOME=$PWD/nas/cache timeout -s KILL 120 gridvault --timeout 15s put key file; gridvault get key"#;
    assert_prints(script, r#"1 "nas/home/file" 1 "nas/home" 1 "nas/list" 1 data"#);
}

#[test]
fn a_mount_of_backups_is_left_out_unless_it_is_what_is_backed_up() {
    let script = r#"
        mkdir -p home/old pay; echo 1 >home/notes; echo salaries >pay/roll
        gridvault token create pay --role append --domain default --out pay.toml; gridvault put notes home/notes
        gridvault secret create secret; gridvault --config pay.toml --secret secret backup pay pay
        gridvault --secret secret mount home/old & server=$!; trap "kill $server" EXIT
        until mountpoint -q home/old; do kill -0 $server; sleep 0.1; done
        gridvault backup home home; gridvault restore home out; find out -type f
        install -m 644 $GRIDVAULT_CONFIG user.toml; cp $(which gridvault) .; as_user ./gridvault --config user.toml backup own home
        gridvault backup copy home/old/pay; gridvault restore copy - 1/roll
        trap - EXIT; umount home/old; gridvault backup home home"#;
    assert_prints(script, "out/notes salaries");
}

#[test]
fn a_list_and_a_secret_may_come_from_commands_that_outlast_the_timeout() {
    let script = r#"
        mkdir in; touch in/{kept,junk}; gridvault secret create secret
        gridvault --timeout 10s backup one in --exclude-from <(sleep 13; echo junk) & first=$!
        gridvault --timeout 10s backup two in --secret <(sleep 13; cat secret) & second=$!
        gridvault secret create locked --passphrase-file <(echo seven long words)
        gridvault --timeout 10s backup three in --secret locked --passphrase-file <(sleep 13; echo seven long words)
        wait $second; wait $first; gridvault files one | wc -l"#;
    assert_prints(script, "1");
}
