//! A rollback of a directory refuses what was plainly not meant, before it changes anything.

use crate::odd_files::assert_prints;

#[test]
fn delete_refuses_a_folder_that_is_not_the_backups() {
    let script = r#"
        mkdir -p srv/{shop,mail,wiki} other; touch srv/shop/{index,.git} srv/mail/inbox other/letter; gridvault backup shop srv/shop
        refused() { for flag in --dry-run ''; do gridvault restore shop $1 --delete $flag 2>&1 | grep -c allow-unrelated; done; }
        refused other; refused srv
        # A name in common is no proof, nor is it one that the folder itself has gone.
        touch srv/.git; rm -r srv/shop; refused srv; ls srv other
        touch other/{.git,more}; refused other
        gridvault restore shop other --delete --allow-unrelated; ls other"#;
    assert_prints(script, "1 1 1 1 1 1 other: letter srv: mail wiki 1 1 index");
}

#[test]
fn delete_takes_the_backups_own_folder_whatever_it_holds_and_the_tree_around_a_snapshot() {
    let script = r#"
        mkdir -p docs root/{etc,home,snapshot}; touch docs/letter root/{etc,home}/file; cp -a root/{etc,home} root/snapshot
        gridvault backup docs docs; gridvault backup root root/snapshot; mv docs/letter{,.locked}
        gridvault restore docs docs --delete; gridvault restore root root --delete; ls docs root"#;
    assert_prints(script, "docs: letter root: etc home");
}

#[test]
fn delete_refuses_a_pattern() {
    let script = r#"
        mkdir -p site/www; echo good >site/www/index.php; gridvault backup site site; echo bad | tee site/www/{index,shell}.php >&2
        for path in '*.php' 'www/*'; do gridvault restore site site "$path" --delete || echo $?; done; cat site/www/index.php
        gridvault restore site site www --delete; ls site/www"#;
    assert_prints(script, "1 1 bad index.php");
}

#[test]
fn a_dry_run_fails_as_the_real_one_would_and_changes_nothing() {
    let script = r#"
        mkdir -p in/a/b open empty blocked; touch in/{file,a/b/file} open/{file,extra} blocked/a; chmod 700 in; gridvault backup tree in
        gridvault restore tree open --delete --dry-run || echo $?; gridvault restore tree blocked a/b --delete --dry-run || echo $?
        gridvault restore tree empty --delete --dry-run; gridvault restore tree absent --delete --dry-run
        stat -c %a empty; test -e absent || echo absent"#;
    assert_prints(script, "1 1 755 absent");
}

#[test]
fn a_folder_that_cannot_give_way_to_a_file_is_refused_before_it_is_emptied() {
    let script = r#"
        mkdir app; touch app/{readme,current}; gridvault backup app app --exclude '*.log'
        rm app/current; mkdir app/current; touch app/{junk,current/index,current/error.log}
        for flag in --dry-run ''; do gridvault restore app app --delete $flag || echo $?; done; find app -type f | wc -l"#;
    assert_prints(script, "1 1 4");
}

#[test]
fn the_disk_of_a_running_machine_is_neither_replaced_nor_deleted() {
    let script = r#"
        mkdir images; touch images/notes; gridvault backup images images
        qemu-img create -qf qcow2 images/vda 64M; gridvault backup images images; qemu-io -c 'write 0 1M' images/vda >&2
        qemu-nbd --persistent --socket $PWD/socket -f qcow2 images/vda & trap "kill $!" EXIT
        until qemu-img info "nbd+unix://?socket=$PWD/socket" >&2; do kill -0 $!; sleep 0.1; done; ln images/vda same
        for flags in '' '--delete --dry-run' '--delete --version 1'; do gridvault restore images images $flags || echo $?; done
        gridvault restore images images notes; stat -c %h same"#;
    assert_prints(script, "1 1 1 2");
}

#[test]
fn a_readers_lock_holds_no_restore_up() {
    let script = r#"
        mkdir tree; head -c 1M /dev/urandom >tree/library; echo good >tree/config; gridvault backup tree tree; echo bad >tree/config
        python3 -c 'if True:
            import fcntl, subprocess
            file = open("tree/library"); fcntl.lockf(file, fcntl.LOCK_SH, 2, 100)
            subprocess.check_call("gridvault restore tree tree --delete".split())'
        cat tree/config"#;
    assert_prints(script, "good");
}
