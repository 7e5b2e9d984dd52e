//! A restore of a directory finds what `files` lists, harms nothing else, and lasts.

use std::{ffi::OsStr, fs, os::unix::ffi::OsStrExt};

use crate::{harness::Grid, odd_files::assert_prints};

#[test]
fn a_restore_of_one_path_replaces_nothing_above_it() {
    let script = r#"
        mkdir -p home/alice/docs home/logs large; echo a >home/alice/docs/a; touch home/alice/docs/b home/logs/monday
        gridvault backup home home
        mv home/alice large; ln -s ../large/alice home/alice; rm -r home/alice/docs/a home/logs; echo only >home/logs
        for path in alice/docs/a logs/monday; do
            gridvault restore home home $path 2>said || grep -o '"home/[a-z]*" is in the way' said
        done
        ls home/alice/docs; cat home/logs
        gridvault restore home large alice/docs/a; cat home/alice/docs/a
        gridvault restore home - || echo $?; test ! -e ./-"#;
    assert_prints(script, r#""home/alice" is in the way "home/logs" is in the way b only a 1"#);
}

#[test]
fn every_listed_path_can_be_restored_and_every_date_is_the_files() {
    let grid = Grid::up("--nodes 12");
    let names = [&br"my\x2ddisk"[..], b"new\nline", b"latin \xfc\\", "\u{9b}control".as_bytes()].map(OsStr::from_bytes);
    fs::create_dir_all(grid.path(r"in/a\b")).unwrap();
    names.iter().for_each(|name| fs::write(grid.path(r"in/a\b").join(name), name.as_bytes()).unwrap());
    grid.shell("touch -d '1965-03-01 UTC' in/*/*; gridvault backup odd in").succeeds();

    let (as_json, as_text) = (grid.run("files odd --json"), grid.run("files odd").succeeds().text());
    assert!(!as_json.text().contains('\u{9b}'));
    let listed = &as_json.json_lines()[1..];
    assert!(listed.iter().all(|file| file["time"] == "1965-03-01T00:00:00Z"), "{listed:?}");
    assert_eq!([&listed[0]["path_hex"], &listed[1]["path"]], ["615c622f6c6174696e20fc5c", r"a\b/my\x2ddisk"]);
    let from_json = Vec::from_iter(listed.iter().map(|file| file["path"].as_str().unwrap()));
    let from_text = Vec::from_iter(as_text.lines().skip(1).map(|line| line.split_once("Z  ").unwrap().1));
    for (out, paths) in [("json", from_json), ("text", from_text)] {
        paths.iter().for_each(|path| drop(grid.command(&format!("restore odd {out}")).argument(path).run().succeeds()));
        for name in names {
            assert_eq!(fs::read(grid.path(out).join(r"a\b").join(name)).unwrap(), name.as_bytes());
        }
    }
}

#[test]
fn a_path_that_is_one_files_name_and_anothers_listing_is_refused() {
    let script = r#"
        mkdir in; echo first >in/$'n\n'; echo second >'in/n\n'; gridvault backup odd in
        gridvault restore odd out 'n\n' 2>said || echo $?; grep -cF "write 'n\\\\n'" said; test ! -e out
        gridvault restore odd one $'n\n'; gridvault restore odd two 'n\\n'; cat one/* two/*"#;
    assert_prints(script, "1 1 first second");
}

/// A copy of the image is what a power cut would leave.
#[test]
fn what_a_restore_has_written_outlasts_a_power_cut() {
    let script = r#"
        mkdir -p in/deep disk cut; echo new | tee in/{old,deep/fresh} >&2; ln in/deep/fresh in/link; gridvault backup home in
        mkfs.ext4 -q image 16M >&2; mount -o loop,noauto_da_alloc,commit=600 image disk; echo old | tee disk/{old,link} >&2; sync -f disk
        strace -f -o calls -e trace=fsync,syncfs,renameat,renameat2 gridvault restore home disk
        cp image copy; mount -o loop copy cut; cat cut/{old,deep/fresh,link}
        grep -oP '^\d+ +\K(fsync|syncfs|rename)' calls"#;
    assert_prints(script, "new new new fsync rename syncfs rename syncfs");
}

#[test]
fn what_get_has_written_outlasts_a_power_cut() {
    let script = r#"
        mkdir disk cut; gridvault put db -- echo new
        mkfs.ext4 -q image 16M >&2; mount -o loop,commit=600 image disk; echo old >disk/old; sync -f disk
        gridvault get db disk/fresh; gridvault get db disk/old
        cp image copy; mount -o loop copy cut; cat cut/{old,fresh}"#;
    assert_prints(script, "new new");
}

#[test]
fn get_does_not_replace_a_link_whose_file_is_lost() {
    let script = r#"
        mkdir big; ln -s big/vm.raw vm.raw; gridvault put vm -- echo data
        gridvault get vm vm.raw 2>said || echo $?; grep -o big/vm.raw said; test -L vm.raw
        touch big/vm.raw; gridvault get vm vm.raw; cat big/vm.raw"#;
    assert_prints(script, "1 big/vm.raw data");
}

#[test]
fn another_tokens_backup_gains_no_privilege_unless_its_writer_is_trusted() {
    let script = r#"
        gridvault token create web --role append --prefix web --domain default --out web.toml
        plant() {
            rm -rf in; mkdir in; echo 1 >in/file; eval "$1"; gridvault --config web.toml backup web in
            gridvault restore web out 2>said || grep -c -e '--set-id keep' said; test ! -e out
        }
        plant 'mknod in/disk b 7 0'; plant 'touch in/x; chmod g+s in/x'
        powers='setfattr -n security.capability -v 0sAQAAAoAAAAAAAAAAAAAAAAAAAAA='
        plant "touch in/x; $powers in/x"
        plant "mknod in/disk b 7 0; install -m 4755 in/file in/x; $powers in/x"
        gridvault restore web one file; cat one/file
        look() { stat -c %a $1/x; test -e $1/disk && echo device; getfattr -m capa $1/x | grep -c security || :; }
        gridvault restore web plain --set-id drop; look plain
        gridvault restore web trusted --set-id keep; look trusted
        gridvault --config web.toml restore web own; look own"#;
    assert_prints(script, "1 1 1 1 1 755 0 4755 device 1 4755 device 1");
}

#[test]
fn hard_links_that_now_lie_on_two_file_systems_become_copies_with_their_holes() {
    let script = r#"
        mkdir -p in/{a,b} out/b; mount -t tmpfs -o size=1M none out/b
        truncate -s 1T in/a/image; echo end >>in/a/image; mkfifo in/a/pipe; ln in/a/* in/b
        gridvault backup tree in; gridvault restore tree out 2>said; grep -c 'warning.*is a copy' said
        tail -c 4 out/b/image; stat -c %F out/b/pipe"#;
    crate::odd_files::assert_prints(script, "2 end fifo");
}

#[test]
fn an_ordinary_user_restores_all_but_devices_even_over_a_folder_that_keeps_them_out() {
    let script = r#"
        mkdir -p in/closed mine; echo kept >in/closed/file; ln in/closed/file in/link; mknod in/null c 1 3
        chmod 0 in/closed{/file,}; gridvault backup tree in
        install -m 644 $GRIDVAULT_CONFIG user.toml; cp $(which gridvault) .; chown 1234 mine
        for _ in 1 2; do
            as_user ./gridvault --config user.toml restore tree mine/out 2>said || echo $?; grep -oP '^error: "\K[^"]*' said
        done
        cat mine/out/closed/file; stat -c '%a %u' mine/out/closed; stat -c %h mine/out/link"#;
    crate::odd_files::assert_prints(script, "1 ./null 1 ./null kept 0 1234 2");
}

#[test]
fn a_restore_opens_no_file_system_that_the_backup_did_not_enter() {
    let script = r#"
        mkdir srv; touch srv/motd; new_ext4 payroll; mkdir srv/payroll; mount --bind payroll srv/payroll
        chmod 700 payroll; setfacl -m u:1234:rwx payroll; touch payroll/ledger
        gridvault backup srv srv -x; gridvault restore srv srv
        getfacl -cn payroll; gridvault restore srv out; stat -c %a out/payroll"#;
    crate::odd_files::assert_prints(script, "user::rwx user:1234:rwx group::--- mask::rwx other::--- 700");
}

#[test]
fn a_private_file_is_not_restored_into_another_users_folder() {
    let script = r#"
        mkdir -p home/alice; echo private >home/alice/notes; chown -R 1234 home/alice; chmod 700 home/alice
        gridvault backup home home; install -m 644 $GRIDVAULT_CONFIG user.toml; cp $(which gridvault) .
        mkdir -m 1777 tmp; install -d -o 4321 -m 700 tmp/alice
        gridvault restore home tmp alice/notes || echo $?; chmod 777 tmp/alice
        as_user ./gridvault --config user.toml restore home tmp alice || echo $?; ls tmp/alice
        chown 1234 tmp/alice; gridvault restore home tmp alice/notes; cat tmp/alice/notes"#;
    crate::odd_files::assert_prints(script, "1 1 private");
}

#[test]
fn a_restore_that_is_run_again_gives_its_new_folders_their_owners_and_modes() {
    let script = r#"
        mkdir -p www/media; echo first >www/media/a; head -c 30M /dev/urandom >www/media/video; chown -R 33:33 www
        gridvault backup www www; gridvault restore www out media/{a,video} --limit 100KiB & client=$!
        until [[ $(stat -c %a out/media) == 755 || -e out/media/a ]]; do kill -0 $client; sleep 0.1; done
        kill $client; wait $client || :
        gridvault restore www out media/{a,video}; stat -c '%a %u:%g' out out/media"#;
    crate::odd_files::assert_prints(script, "755 33:33 755 33:33");
}

#[test]
fn an_ordinary_user_restores_one_file_into_a_read_only_folder_of_their_own() {
    let script = r#"
        mkdir -p in/sealed; echo kept >in/sealed/file; chmod 555 in/sealed; chown -R 1234:1234 in; gridvault backup tree in
        install -m 644 $GRIDVAULT_CONFIG user.toml; cp $(which gridvault) .; rm in/sealed/file
        as_user ./gridvault --config user.toml restore tree in sealed/file; cat in/sealed/file; stat -c %a in/sealed"#;
    crate::odd_files::assert_prints(script, "kept 555");
}

#[test]
fn two_stars_cross_slashes_also_inside_a_name() {
    let script = r#"
        mkdir -p in/alice/work/old; touch in/{a,alice/{b,work/{c,old/d}}}.odt in/alice/work/e.txt; gridvault backup tree in
        gridvault restore tree out 'alice/**.odt'; find out -type f -printf '%f\n' | sort"#;
    crate::odd_files::assert_prints(script, "b.odt c.odt d.odt");
}

#[test]
fn an_interrupted_restore_leaves_read_only_folders_read_only() {
    let script = r#"
        mkdir -p in/sealed; head -c 20M /dev/urandom >in/sealed/file; chmod 555 in in/sealed; chown -R 1234:1234 in
        gridvault backup tree in; install -m 644 $GRIDVAULT_CONFIG user.toml; cp $(which gridvault) .; rm in/sealed/file
        setpriv --reuid 1234 --regid 1234 --clear-groups ./gridvault --config user.toml restore tree in sealed/file --limit 50KiB &
        until ls -l /proc/$!/fd | grep 'sealed/' >&2; do kill -0 $!; sleep 0.1; done
        kill $!; wait $! || echo $?; stat -c %a in in/sealed"#;
    crate::odd_files::assert_prints(script, "1 555 555");
}

#[test]
fn a_restore_into_a_mount_that_hangs_is_given_up() {
    let script = r#"
        mkdir nas remote in; echo 1 >in/file; gridvault backup tree in; gridvault put file in/file
        bindfs -f -o attr_timeout=0 remote nas & server=$!; trap "kill -9 $server" EXIT
        until mountpoint -q nas; do kill -0 $server; sleep 0.1; done; kill -STOP $server
        for line in 'restore tree nas/out' 'get file nas/file'; do
            timeout -s KILL 120 gridvault --timeout 10s $line 2>said || echo $?; grep -oP '\S+(?= has not answered)' said
        done"#;
    crate::odd_files::assert_prints(script, r#"1 "nas/out" 1 "nas/file""#);
}

#[test]
fn a_folders_old_group_and_acl_let_nobody_in_during_a_restore() {
    let script = r#"
        mkdir -p {in,out}/{group,acl}; echo pay | tee in/{group,acl}/file >&2; chmod 750 {in,out}/*; chmod 755 in out
        head -c 100M /dev/urandom >in/large; chgrp 1234 out/group; setfacl -m u:1234:rx out/acl; gridvault backup tree in
        gridvault restore tree out --limit 2MiB &
        until test -e out/group/file -a -e out/acl/file; do kill -0 $!; sleep 0.1; done; kill -9 $!
        for folder in group acl; do as_user cat out/$folder/file || echo closed; done"#;
    crate::odd_files::assert_prints(script, "closed closed");
}

#[test]
fn a_user_who_may_set_owners_makes_no_set_id_program_of_another_token() {
    let script = r#"
        mkdir in; install -m 4755 /bin/true in/tool; gridvault token create host --role append --out host.toml
        gridvault --config host.toml backup tree in; rights=+chown,+fowner,+dac_override; cp $(which gridvault) .
        setpriv --reuid 1234 --regid 1234 --clear-groups --inh-caps $rights --ambient-caps $rights \
            ./gridvault restore tree out 2>said || grep -c -e --set-id said; test ! -e out/tool"#;
    crate::odd_files::assert_prints(script, "1");
}
