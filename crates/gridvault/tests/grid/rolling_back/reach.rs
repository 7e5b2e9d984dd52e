//! A restore touches nothing that its backup did not enter.

use crate::odd_files::assert_prints;

const BTRFS: &str = "truncate -s 300M image; mkfs.btrfs -q image >&2; mkdir pool; mount -o loop image pool";

/// Each seed draws what each folder is at the backup and at the rollback: plain, a subvolume or a mount, with files or without.
#[test]
fn of_random_mounts_and_subvolumes_only_those_that_the_backup_entered_are_rolled_back() {
    let script = r#"python3 - <<'END'
import os, random, shutil, subprocess
def run(*words): return subprocess.run(words, stdout=subprocess.PIPE, text=True)
def must(*words): return subprocess.check_output(words, text=True)
def make(path, kind):
    must("btrfs", "subvolume", "create", path) if kind == "subvolume" else os.mkdir(path)
    if kind == "mount": must("mount", "-t", "tmpfs", "none", path)
def remove(path):
    if os.path.ismount(path): run("umount", "--quiet", path)
    shutil.rmtree(path)
def write(path, text):
    with open(path, "w") as file: file.write(text)
def look(path):
    about = os.stat(path)
    return about.st_mode, about.st_uid, {name: open(f"{path}/{name}").read() for name in os.listdir(path)}
KINDS, met = ["plain", "subvolume", "mount"], set()
for seed in range(24):
    dice, top, key = random.Random(seed), f"pool/live-{seed}", f"tree-{chr(97 + seed)}"
    way, folders = ["all", "-x", "snapshot"][seed % 3], [f"{top}/{name}" for name in "abcde"]
    make(top, "subvolume"); write(f"{top}/motd", "old")
    then = {path: dice.choice(KINDS) for path in folders}
    for path, kind in then.items():
        make(path, kind); os.chmod(path, 0o755)
        if dice.random() < 0.6: write(f"{path}/file", "old")
    old = {path: look(path) for path in folders}
    if way == "snapshot": must("btrfs", "subvolume", "snapshot", "-r", top, f"{top}-snapshot")
    must("gridvault", "backup", key, top + "-snapshot" * (way == "snapshot"), *["-x"] * (way == "-x"))
    now = {path: dice.choice([kind] * 4 + KINDS) for path, kind in then.items()}
    for path in folders:
        if now[path] != then[path]: remove(path), make(path, now[path])
        write(f"{path}/file", "new"); write(f"{path}/extra", "new"); os.chown(path, 1234, 1234); os.chmod(path, 0o700)
    write(f"{top}/motd", "new")
    before = {path: look(path) for path in folders}
    # A snapshot shows the empty folder that a mount covers, which is a plain one for all that the backup can tell.
    seen = {path: "plain" if (way, kind) == ("snapshot", "mount") else kind for path, kind in then.items()}
    hidden = lambda path: way == "snapshot" and then[path] != "plain" or way == "-x" and then[path] == "mount"
    files = {path: {} if hidden(path) else old[path][2] for path in folders}
    is_refused = any(now[path] == "mount" != seen[path] and files[path] for path in folders)
    for flags in ["--dry-run"], []:
        assert run("gridvault", "restore", key, top, "--delete", *flags).returncode == is_refused, seed
    assert open(f"{top}/motd").read() == ("new" if is_refused else "old"), seed
    for path in folders:
        is_another = (now[path] == "mount") != (seen[path] == "mount") or now[path] == "subvolume" != seen[path]
        if is_refused or hidden(path) and seen[path] != "plain" or is_another and not files[path]:
            outcome, expected = "untouched", before[path]
        elif "mount" in (seen[path], now[path]) or is_another:
            outcome, expected = "restored", (*old[path][:2], before[path][2] | files[path])
        else:
            outcome, expected = "rolled back", (*old[path][:2], files[path])
        assert look(path) == expected, (seed, way, path, then[path], now[path], outcome, look(path))
        met.add((now[path], outcome))
print(len(met))
END"#;
    // Each kind of folder has met each outcome, except that nothing is deleted in a mount.
    assert_prints(&format!("{BTRFS}\n{script}"), "8");
}

#[test]
fn a_mount_is_not_overwritten_with_what_it_covers_unless_that_is_asked_for() {
    let script = r#"
        mkdir -p srv/db view; echo old | tee srv/db/table >srv/index; mount --bind srv view; gridvault backup srv view
        mount -t tmpfs -o mode=700 none srv/db; echo live | tee srv/db/table >srv/index
        for path in '' db/table; do gridvault restore srv srv $path || echo $?; done; cat srv/{index,db/table}
        gridvault restore srv srv index; gridvault restore srv srv --into-mounts; cat srv/db/table"#;
    assert_prints(script, "1 1 live live old");
}

#[test]
fn a_mount_that_hangs_does_not_hold_up_the_rollback_of_a_backup_that_left_it_out() {
    let script = r#"
        mkdir -p root/share server; echo old >root/motd; touch server/file
        bindfs -f -o attr_timeout=0 server root/share & server=$!; trap 'kill -KILL $server' EXIT
        until mountpoint -q root/share; do kill -0 $server; sleep 0.1; done
        kill -STOP $server; gridvault backup root root -x; echo new >root/motd
        timeout -s KILL 100 gridvault restore root root --delete; cat root/motd"#;
    assert_prints(script, "old");
}

#[test]
fn delete_spares_what_fsck_has_found_and_the_files_that_the_command_needs() {
    let script = r#"
        new_ext4 home; touch home/notes; gridvault secret create key >&2; gridvault backup home home --secret key
        touch home/lost+found/#12 home/extra; mv key home; cp $GRIDVAULT_CONFIG home/true.toml; ln -s true.toml home/client.toml
        gridvault restore home home --delete --secret home/key --config home/client.toml; LC_ALL=C ls home/lost+found home"#;
    assert_prints(script, "home: client.toml key lost+found notes true.toml home/lost+found: #12");
}

/// The next run would leave each of these as it is: the top, a folder on the way, and one that stands for a mount.
#[test]
fn a_restore_that_is_killed_at_any_folder_is_finished_by_the_next() {
    let script = r#"
        mkdir -p in/way/chosen/{more,tmp}; touch in/way/chosen/file; mount -t tmpfs -o mode=1777 none in/way/chosen/tmp
        chown 1234 in in/way; chmod 550 in; chmod 751 in/way; gridvault backup tree in -x
        for path in '' way/chosen; do for call in mkdirat fchmod; do for count in 1 2 3 4; do
            rm -rf out
            strace -fqq -o /dev/null -e trace=$call -e inject=$call:signal=KILL:when=$count \
                gridvault restore tree out $path --threads 1 || :
            gridvault restore tree out $path; echo $(stat -c '%a %u' out out/way out/way/chosen/tmp)
        done; done; done | sort -u"#;
    assert_prints(script, "550 1234 751 1234 1777 0");
}

#[test]
fn a_version_that_has_the_draft_of_a_stopped_restore_is_restored() {
    let script = r#"
        mkdir site; head -c 40M /dev/urandom >site/table; gridvault backup site site; head -c 40M /dev/urandom >site/table
        gridvault restore site site --limit 2MiB & client=$!
        until test -s site/.gridvault-*; do kill -0 $client; sleep 0.02; done; kill $client; wait $client || :
        gridvault backup site site; gridvault restore site out --threads 1; diff -r site out; ls -A out | wc -l"#;
    assert_prints(script, "2");
}

#[test]
fn a_restore_of_one_of_a_right_files_names_leaves_it_linked_unless_it_has_a_name_that_the_version_lacks() {
    let script = r#"
        mkdir -p in/{a,b}; echo text >in/a/file; ln in/a/file in/b/file; gridvault backup tree in
        gridvault restore tree in a; stat -c %h in/a/file; ln in/a/file stranger; gridvault restore tree in a; stat -c %h in/a/file"#;
    assert_prints(script, "2 1");
}

#[test]
fn the_size_that_the_kernel_remembers_of_a_shares_file_is_not_believed() {
    let script = r#"
        mkdir tree server share; : >tree/keys; head -c 1M /dev/urandom >disk; gridvault backup tree tree; gridvault put vm disk
        cp -a tree disk server; bindfs -f -o attr_timeout=900,entry_timeout=900 server share & trap "kill $!" EXIT
        until mountpoint -q share; do kill -0 $!; sleep 0.1; done
        ls -lR share >&2; echo intruder | tee -a server/disk >>server/tree/keys
        gridvault get vm share/disk --in-place; gridvault restore tree share/tree; stat -c %s server/{disk,tree/keys}"#;
    assert_prints(script, "1048576 0");
}

/// With an ACL, the group's bits are the most that anybody named in it gets.
#[test]
fn a_file_whose_acl_could_not_be_read_is_not_opened_to_its_group() {
    let script = r#"
        mkdir in; echo secret >in/file; chmod 600 in/file; setfacl -m u:1234:rw in/file
        strace -fqq -o /dev/null -e trace=fgetxattr -e inject=fgetxattr:error=EIO gridvault backup tree in || echo $?
        gridvault restore tree out || echo $?; stat -c %a out/file"#;
    assert_prints(script, "1 1 600");
}
