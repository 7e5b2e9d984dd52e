//! Which file systems' times a backup of a directory believes, and what it does when a mount is missing.

use crate::odd_files::{assert_prints, through_fuse};

/// `nights N ARGUMENTS` prints how many files the last of N backups has read. `reboot` gives the kernel another id.
const NIGHTS: &str = r#"
        nights() { for night in $(seq 2 $1); do gridvault backup "${@:2}"; done; read_files "${@:2}"; }
        reboot() { cat /proc/sys/kernel/random/uuid >boot; mount --bind boot /proc/sys/kernel/random/boot_id; }
        export -f read_files"#;

fn assert_nights(script: &str, expected: &str) {
    assert_prints(&format!("{NIGHTS}{script}"), expected);
}

#[test]
fn an_unchanged_tree_is_not_stored_again_in_a_new_mount_namespace_or_after_a_reboot() {
    let script = r#"
        mkdir in
        for kind in ext4 xfs btrfs; do
            truncate -s 310M $kind.img; mkfs.$kind -q $kind.img >&2; mount -o loop $kind.img in
            echo 1 >in/file; sleep 0.1; nights 3 $kind in
            unshare --mount bash -ec "mount -o bind,ro in in; read_files $kind in"
            umount in; reboot; mount -o loop $kind.img in; read_files $kind in
            echo 2 >in/file; read_files $kind in; restored $kind file; umount in; rm $kind.img
        done"#;
    assert_nights(script, &["0 0 0 1 2"; 3].join(" "));
}

/// `fdatasync` saves no times. The power cut is the file system's shutdown without a flush of its journal.
#[test]
fn a_write_whose_times_a_power_cut_has_lost_is_backed_up() {
    let script = r#"
        mkdir in
        for way in ext4 xfs 'ext4 --frozen-snapshot'; do
            set -- $way; key=$1$2; truncate -s 310M image; mkfs.$1 -q image >&2; mount -o loop,lazytime image in
            head -c 1M /dev/urandom >in/large; echo unpaid >in/small; sleep 0.1; nights 3 $key in $2
            python3 -c 'if True:
                import fcntl, os, struct
                for name in "in/large", "in/small":
                    file = os.open(name, os.O_WRONLY); os.pwrite(file, b"  paid", 0); os.fdatasync(file)
                fcntl.ioctl(file, 0x8004587D, struct.pack("I", 2))'
            umount in; reboot; mount -o loop image in; gridvault backup $key in $2
            restored $key small; cmp in/large out/large; read_files $key in $2; umount in; rm image
        done"#;
    assert_nights(script, &["0 paid 0"; 3].join(" "));
}

#[test]
fn an_unchanged_tree_is_not_read_again_in_a_container_that_hides_the_numbers_of_devices() {
    let script = r#"
        new_ext4 in; echo 1 >in/file; sleep 0.1
        for night in 1 2 3; do unshare --mount bash -ec "mount -t tmpfs none /sys/dev/block; read_files all in"; done"#;
    assert_nights(script, "1 0 0");
}

#[test]
fn nor_is_an_overlay_or_the_disk_that_this_test_runs_on() {
    let script = r#"
        new_ext4 disk; mkdir plain merged disk/{lower,upper,work}; echo 1 | tee plain/file disk/lower/file >&2
        mount -t overlay -o lowerdir=disk/lower,upperdir=disk/upper,workdir=disk/work none merged
        echo 1 >merged/other; sleep 0.1
        for tree in plain merged; do
            nights 3 $tree $tree; unshare --mount bash -ec "read_files $tree $tree"; reboot; read_files $tree $tree
        done"#;
    assert_nights(script, "0 0 0 0 0 0");
}

#[test]
fn an_unchanged_tree_is_not_read_again_from_a_new_snapshot_of_btrfs_or_a_frozen_one() {
    let script = r#"
        truncate -s 200M btrfs.img; mkfs.btrfs -q btrfs.img >&2; mkdir disk in; mount -o loop btrfs.img disk
        btrfs -q subvolume create disk/live; head -c 1M /dev/urandom >disk/live/file
        new_ext4 live; echo 1 >live/file; sleep 0.1
        frozen() {
            fsfreeze -f live; cp live.img night.img; fsfreeze -u live
            mount -o loop,ro night.img in; read_files lvm in "$@"; umount in
        }
        for night in 1 2 3 4; do
            btrfs -q subvolume snapshot -r disk/live disk/$night; read_files btrfs disk/$night
            frozen --frozen-snapshot; reboot
        done
        frozen; echo 2 >live/file; frozen --frozen-snapshot; restored lvm file"#;
    assert_nights(script, "1 1 0 0 0 0 0 0 1 1 2");
}

/// One file changes as files do, and one as if a write had landed between two snapshots.
#[test]
fn the_second_reading_after_a_reboot_stores_only_the_small_files_that_differ() {
    let script = r#"
        new_ext4 in; head -c 4000000 /dev/urandom | split -b 10000 - in/x; echo word-1 >in/xgg; ln in/xaa in/link
        sleep 0.1; read_files all in; for file in in/x[a-o][dq]; do echo changed >$file; done
        umount in; at=$(grep -obaP 'word-1' in.img | cut -d: -f1)
        printf word-2 | dd of=in.img bs=1 seek=$at conv=notrunc status=none; reboot; mount -o loop in.img in
        read_files all in; restored all xgg; diff -r in out; read_files all in"#;
    assert_nights(script, "400 31 word-2 0");
}

/// One write is under way in three snapshots, and has landed in the fourth. That is imitated by changing an image.
#[test]
fn a_snapshot_of_unknown_making_is_read_whole_though_it_has_the_same_uuid() {
    let script = r#"
        new_ext4 live; echo word-1 >live/table; sleep 0.1; umount live; mkdir in merged empty
        take() { LC_ALL=C sed s/word-1/word-$1/ live.img >night.img; }
        take 1; device=$(losetup --find --show night.img); exec 9<$device; losetup -d $device
        same_device() { take $1; blockdev --flushbufs $device; mount $device in; }
        new_image_after_reboot() { mv night.img old.img; take $1; reboot; mount -o loop night.img in; }
        read_only_after_reboot() { take $1; reboot; mount -o loop,ro night.img in; }
        under_an_overlay() { take $1; mount -o loop night.img live; mount -t overlay -o lowerdir=live:empty none in; }
        for way in same_device new_image_after_reboot read_only_after_reboot under_an_overlay; do
            for word in 1 1 1 2; do $way $word; gridvault backup $way in; umount in; umount -q live || :; done
            restored $way table
        done
        # The flag says nothing of the snapshots before.
        for word in 1 1 1; do read_only_after_reboot $word; gridvault backup db in; umount in; done
        read_only_after_reboot 2; gridvault backup db in --frozen-snapshot; restored db table"#;
    assert_nights(script, &["word-2"; 5].join(" "));
}

#[test]
fn a_new_snapshot_among_other_file_systems_costs_only_its_own_files() {
    let script = r#"
        new_ext4 in; new_ext4 night; mkdir in/night; echo 1 | tee in/{a,b} night/c >&2; sleep 0.1; umount night
        for night in 1 2 3 4; do mount -o loop night.img in/night; read_files all in; umount in/night; done"#;
    assert_nights(script, "3 1 1 1");
}

/// Such an overlay cleans no page when it is synced, and grants a lease on a file that is mapped, once it is closed.
#[test]
fn a_second_write_to_a_mapped_page_is_backed_up_from_a_volatile_overlay_and_from_one_in_memory() {
    let script = r#"
        new_ext4 disk; mkdir in memory; mount -t tmpfs none memory
        for place in disk,volatile memory; do
            layers=${place%,*}; mkdir $layers/{lower,upper,work}
            mount -t overlay -o lowerdir=$layers/lower,upperdir=$layers/upper,workdir=$layers/work${place#$layers} none in
            echo zero >in/table
            /usr/bin/python3 - <<'END'
import mmap, os, subprocess
page = mmap.mmap(os.open("in/table", os.O_RDWR), 0)
os.closerange(3, 100)
for word in b"once", b"once", b"more":
    if page[:4] != word: page[:4] = word
    subprocess.check_call("sleep 0.1; gridvault backup db in", shell=True)
END
            restored db table; umount in
        done"#;
    assert_prints(script, "more more");
}

#[test]
fn a_missing_mount_retires_nothing_until_it_is_back_or_accepted() {
    let script = r#"
        mkdir -p srv/{data,spool} disk/inner other; touch srv/{motd,spool/job} disk/db other/ledger
        versions() { gridvault ls srv --versions --json | grep -oP '"version":\K\d+' | paste -sd,; }
        night() { gridvault backup srv srv --replace "$@" 2>said && echo 0 || echo $?; }
        outer() { mount --bind disk srv/data; }; inner() { mount --bind other srv/data/inner; }
        outer; inner; night
        # An ordinary directory that is emptied does not count.
        rm srv/spool/job; night; versions
        umount -R srv/data
        night; grep -c '"./data".*--allow-empty' said; night --read-all; outer; night; versions
        gridvault ls srv --json | grep -o '"incomplete":true'; gridvault expire srv --keep-last 1 >&2; versions
        gridvault restore srv out --version 2; ls out/data/inner
        inner; night; versions
        # What is left out on purpose is not missing.
        night --exclude 'data/*'; night; night -x; night
        umount -R srv/data; night --allow-empty; night; versions"#;
    assert_prints(script, r#"0 0 2 1 1 1 1 2,3,4,5 "incomplete":true 2,5 ledger 0 6 0 0 0 0 0 0 12"#);
}

#[test]
fn a_missing_mount_hides_no_further_flaw_from_retention() {
    let script = r#"
        mkdir -p srv/{data,stick} disk; touch srv/{motd,data/ledger} disk/photo
        night() { setpriv --bounding-set=-dac_override,-dac_read_search gridvault backup srv srv || true; }
        mount --bind disk srv/stick; night
        umount srv/stick; night; night
        chmod 0 srv/data; night; night; chmod 755 srv/data
        gridvault expire srv --keep-last 1 >&2
        gridvault ls srv --versions --json | grep -oP '"version":\K\d+'"#;
    assert_prints(script, "1 3 5");
}

#[test]
fn a_mount_that_is_broken_on_one_night_is_still_expected_on_the_next() {
    let script = r#"
        mkdir -p srv/data remote; touch srv/motd remote/db; bindfs -f -o attr_timeout=0 remote srv/data & server=$!
        until mountpoint -q srv/data; do kill -0 $server; sleep 0.1; done
        gridvault backup srv srv; kill -9 $server; wait $server || :
        gridvault backup srv srv || echo $?; umount srv/data
        gridvault backup srv srv --replace || echo $?; gridvault files srv --version 1 | grep -o data/db"#;
    assert_prints(script, "1 1 data/db");
}

#[test]
fn a_missing_mount_is_noticed_under_a_dated_key_and_with_another_token() {
    let script = r#"
        mkdir -p srv/data; touch srv/motd; mount -t tmpfs none srv/data; touch srv/data/db
        gridvault backup srv/2027-01-01 srv; umount srv/data
        gridvault token create heir --role append --domain default --out heir.toml
        gridvault --config heir.toml backup srv/2027-01-02 srv || echo $?"#;
    assert_prints(script, "1");
}

/// The drive is mounted as a file of another mount is read, which is after the first scan.
#[test]
fn a_mount_that_arrives_during_a_backup_is_stored_and_expected() {
    let quirks = r#"
    def read(self, path, size, offset, fh):
        os.system("mountpoint -q srv/data || mount --bind drive srv/data")
        return os.pread(fh, size, offset)"#;
    let script = r#"
        mkdir -p srv/{data,other} drive; echo 1 >real/file; mount --bind view srv/other
        echo covered >srv/data/db; echo precious >drive/db; chmod 700 drive
        gridvault backup srv srv --replace; restored srv data/db; stat -c %a out/data
        umount srv/data; rm srv/data/db; mount --bind real srv/other
        gridvault backup srv srv --replace || echo $?; gridvault files srv --version 1 | grep -o data/db"#;
    assert_prints(&(through_fuse(quirks) + script), "precious 700 1 data/db");
}

/// Like an automounter's, it comes after its directory was found and before that is listed, and goes once it is read.
#[test]
fn so_is_one_that_is_there_only_while_it_is_used() {
    let quirks = r#"
    libc, BIND, DETACH = __import__("ctypes").CDLL(None), 4096, 2
    def getattr(self, path, fh=None):
        if path.endswith("/other") and os.path.exists("armed"):
            os.unlink("armed"), self.libc.mount(b"drive", b"srv/data", None, self.BIND, None)
        return super().getattr(path)
    def read(self, path, size, offset, fh):
        self.libc.umount2(b"srv/data", self.DETACH)
        return os.pread(fh, size, offset)"#;
    let script = r#"
        mkdir -p srv/{data,other} drive real/{other,drive}; touch srv/motd; echo precious >real/drive/db
        mount --bind view/drive drive; mount --bind view/other srv/other; sleep 0.1; touch armed
        gridvault backup srv srv; restored srv data/db
        gridvault backup srv srv --replace || echo $?"#;
    assert_prints(&(through_fuse(quirks) + script), "precious 1");
}

#[test]
fn a_subvolume_may_be_emptied_unless_it_is_mounted() {
    let script = r#"
        truncate -s 200M btrfs.img; mkfs.btrfs -q btrfs.img >&2; mkdir in; mount -o loop btrfs.img in
        btrfs -q subvolume create in/spool; btrfs -q subvolume create in/@home; mkdir in/home
        touch in/{motd,spool/job,@home/notes}; mount --bind in/@home in/home; gridvault backup all in
        rm in/spool/job; gridvault backup all in --replace; echo $?
        umount in/home; gridvault backup all in --replace || echo $?"#;
    assert_prints(script, "0 1");
}

#[test]
fn a_mount_is_missed_whatever_has_become_of_its_folder() {
    let script = r#"
        for leave in 'rmdir srv/data' 'touch srv/data/.keep' 'mkdir srv/data/tmp'; do
            rm -rf srv; mkdir -p srv/data; touch srv/motd; mount -t tmpfs none srv/data; echo kept >srv/data/db; key=${leave%% *}
            gridvault backup $key srv --replace; umount srv/data; $leave
            for _ in 1 2; do gridvault backup $key srv --replace || echo $?; done; gridvault restore $key - data/db --version 1
        done"#;
    assert_prints(script, "1 1 kept 1 1 kept 1 1 kept");
}

#[test]
fn a_mount_is_missed_after_a_put_to_its_key_and_if_it_is_one_file() {
    let script = r#"
        mkdir -p srv/data etc; touch srv/motd etc/hosts; mount -t tmpfs none srv/data; echo kept | tee srv/data/db >hosts
        gridvault backup srv srv; gridvault put srv hosts; umount srv/data; gridvault backup srv srv || echo $?
        mount --bind hosts etc/hosts; gridvault backup etc etc; gridvault backup etc etc; umount etc/hosts
        gridvault backup etc etc --replace || echo $?; gridvault restore etc - hosts --version 2"#;
    assert_prints(script, "1 1 kept");
}

#[test]
fn a_backup_of_one_file_system_misses_no_mount_whose_folder_has_gone() {
    let script = r#"
        mkdir -p srv/{config,pod}; touch srv/config/file; mount --bind srv/config srv/pod; gridvault backup srv srv -x
        umount srv/pod; gridvault backup srv srv -x || echo $?; rmdir srv/pod; gridvault backup srv srv -x"#;
    assert_prints(script, "1");
}

#[test]
fn a_neighbour_whose_name_looks_like_a_time_hides_no_missing_mount_and_no_forgotten_secret() {
    let script = r#"
        mkdir -p one/share other; echo 1 | tee one/file >other/file; gridvault secret create secret
        for name in plain sealing; do gridvault token create $name --role append --out $name.toml; done
        gridvault put first other/file; gridvault --config plain.toml put first other/file
        for pair in 'home/jan/DATE home/may/DATE' 'uid/DATE/1001 uid/DATE/1002' 'jan/DATET03:00 may/DATET04:10'; do
            night() { read -r one other <<<${pair//DATE/2027-01-0$1}; }
            mount -t tmpfs none one/share; touch one/share/ledger
            for day in 1 2 3; do
                night $day; gridvault backup $one one; gridvault --config sealing.toml --secret secret put db/$one one/file
                gridvault backup $other other; gridvault --config plain.toml put db/$other other/file
            done
            night 4; umount one/share; gridvault backup $one one || echo $?
            gridvault --config plain.toml put db/$one one/file || echo $?
        done"#;
    assert_prints(script, "1 77 1 77 1 77");
}

#[test]
fn a_mount_above_the_top_is_missed_until_it_is_back_or_that_is_accepted() {
    let script = r#"
        mkdir -p disk/alice home/alice; echo thesis >disk/alice/file; touch home/alice/.bashrc
        night() { gridvault backup alice home/alice --replace "$@" && echo 0 || echo $?; }
        mount --bind disk home; night; umount home; night; night; gridvault restore alice - file --version 1
        mount --bind disk home; night; umount home; night --allow-empty; night
        for name in old new; do gridvault secret create $name; done
        mount --bind disk home; night; umount home; night --secret old
        mount --bind disk home; night --secret old; umount home; night --secret new"#;
    assert_prints(script, "0 1 1 thesis 0 0 0 0 1 0 1");
}

#[test]
fn a_bind_mount_whose_disk_is_missing_is_missed_at_within_and_above_the_top() {
    let script = r#"
        mkdir -p disk mnt/data srv/db; touch srv/conf; mount -t tmpfs none disk
        boot() { mkdir -p mnt/data/db/sub; mount --bind mnt/data/db srv/db; date >srv/db/sub/pid; }
        night() { for top in srv srv/db srv/db/sub; do gridvault backup $top $top --replace "$@" && echo 0 || echo $?; done; }
        mount --bind disk mnt/data; boot; echo orders >srv/db/sub/orders; night; umount srv/db mnt/data
        boot; night; night; gridvault restore srv/db/sub - orders --version 1; umount srv/db
        mount --bind disk mnt/data; boot; night; umount srv/db mnt/data
        boot; night --allow-empty; night"#;
    assert_prints(script, "0 0 0 1 1 1 1 1 1 orders 0 0 0 0 0 0 0 0 0");
}

#[test]
fn a_new_token_misses_the_old_ones_mount_and_secret_under_keys_with_a_time_of_day() {
    let script = r#"
        for name in old new; do gridvault token create $name --role append --out $name.toml; done; gridvault secret create secret
        mkdir -p srv/data; echo 1 >srv/motd; mount -t tmpfs none srv/data; touch srv/data/db
        gridvault --config old.toml backup srv/2027-01-03_031702 srv; umount srv/data
        gridvault --config new.toml backup srv/2027-01-04_031804 srv || echo $?
        gridvault --config old.toml --secret secret put db/1799760600 srv/motd
        gridvault --config new.toml put db/1799847000 srv/motd || echo $?"#;
    assert_prints(script, "1 77");
}

#[test]
fn a_mount_that_has_only_an_excluded_name_left_is_missed() {
    let script = r#"
        mkdir -p srv/data; touch srv/motd; mount -t tmpfs none srv/data; mkdir srv/data/lost+found; touch srv/data/db
        gridvault backup srv srv; rm srv/data/db; gridvault backup srv srv --exclude lost+found || echo $?
        gridvault backup srv srv --exclude 'data/*' --exclude '!data/db' || echo $?
        gridvault backup srv srv --exclude 'data/*'"#;
    assert_prints(script, "1 1");
}

#[test]
fn a_mount_and_a_secret_are_missed_after_a_named_base_and_after_removed_nights() {
    let script = r#"
        mkdir -p srv/data; echo 1 >srv/motd; mount -t tmpfs none srv/data; touch srv/data/db; gridvault secret create secret
        gridvault backup srv/old srv; umount srv/data; gridvault backup srv/new srv --base srv/old || echo $?
        unshare --uts sh -c 'echo clone >/proc/sys/kernel/hostname; gridvault backup srv/clone srv --base srv/old'
        gridvault --secret secret put db/old srv/motd; gridvault put db/new srv/motd --base db/old || echo $?
        for day in 1 2 3 4; do gridvault --secret secret put db/2027-01-0$day srv/motd; done
        gridvault rm db/2027-01-04; gridvault rm db/2027-01-03; gridvault put db/2027-01-05 srv/motd || echo $?"#;
    assert_prints(script, "1 77 77");
}

#[test]
fn a_mount_is_missed_under_keys_with_a_time_of_day_until_that_is_accepted_once() {
    let script = r#"
        mkdir -p srv/data; touch srv/motd
        for form in %F %F_%H-%M-%S %F_%H%M %F_%H-%M %F/%H%M %s; do
            host=$((host + 1)); key() { date -ud @$((1799760600 + $1 * 80000)) +web$host/$form; }
            mount -t tmpfs none srv/data; head -c 5M /dev/urandom >srv/data/db; gridvault backup $(key 1) srv; umount srv/data
            gridvault backup $(key 2) srv || echo $?
            gridvault backup $(key 3) srv --allow-empty; gridvault backup $(key 4) srv
        done"#;
    assert_prints(script, "1 1 1 1 1 1");
}

#[test]
fn a_mount_is_missed_whatever_form_the_keys_date_has_and_not_in_another_directory() {
    let script = r#"
        mkdir -p srv/data other; touch srv/motd other/file
        for nights in 'a/202701 a/202702 a/202703 a/202704' 'b/2026-12 b/2027-01 b/2027-02 b/2027-03' 'mon tue wed thu' \
            '01/2027-01-31 02/2027-02-01 03/2027-03-01 04/2027-04-01'; do
            read -r first second third fourth <<<$nights
            mount -t tmpfs none srv/data; touch srv/data/db; gridvault backup one1/$first srv; umount srv/data
            gridvault backup one2/$second other; gridvault backup one1/$second srv || echo $?
            gridvault backup one1/$third srv --allow-empty; gridvault backup one1/$fourth srv
        done
        # A key comes again, and a mount has been added since. The `put` hides its last directory, as age would.
        mount -t tmpfs none srv/data; touch srv/data/db; gridvault backup one1/a/202705 srv; umount srv/data
        gridvault put one1/a/202703 -- echo note; gridvault backup one1/a/202703 srv || echo $?"#;
    assert_prints(script, "1 1 1 1 1");
}

#[test]
fn a_mount_that_is_younger_than_last_months_backup_of_that_day_is_missed() {
    let script = r#"
        mkdir -p srv/data; touch srv/motd; gridvault backup srv/01/15 srv
        mount -t tmpfs none srv/data; touch srv/data/db; gridvault backup srv/02/14 srv; umount srv/data
        gridvault backup srv/02/15 srv || echo $?"#;
    assert_prints(script, "1");
}

#[test]
fn sources_that_are_mounted_at_one_path_in_turn_do_not_inherit_each_others_mounts() {
    let script = r#"
        volume() { mkdir -p $1; mount -t tmpfs none $1; touch $1/file; }
        night() { gridvault backup ct/$1/$month snapshot --series ct/$1 && echo 0 || echo $?; umount -R snapshot; }
        for month in 202701 202702; do volume snapshot; volume snapshot/data; night 101; volume snapshot; night 102; done
        month=202703; volume snapshot; night 102; volume snapshot; night 101
        # Nothing else tells a new source from a night on which the mount has failed.
        volume snapshot; gridvault backup ct/103 snapshot 2>said || echo $?; grep -o -e --series said"#;
    assert_prints(script, "0 0 0 0 0 1 1 --series");
}

#[test]
fn a_backup_that_cannot_check_its_mounts_replaces_nothing_until_that_is_accepted() {
    let script = r#"
        mkdir -p srv/data; touch srv/motd; gridvault secret create old; gridvault secret create new
        mount -t tmpfs none srv/data; echo kept >srv/data/db
        gridvault backup plain srv; gridvault backup sealed srv --secret old; umount srv/data
        for secret in old new; do gridvault backup bare srv --series bare --secret $secret --replace; done
        for key in plain plain sealed sealed; do gridvault backup $key srv --secret new --replace || echo $?; done
        gridvault expire sealed --keep-last 1 >&2
        gridvault restore plain - data/db --version 1; gridvault restore sealed - data/db --version 1 --secret old
        gridvault backup sealed srv --secret new --allow-empty; gridvault backup sealed srv --secret new"#;
    assert_prints(script, "1 1 1 1 kept kept");
}

/// Each key has a directory with a mount, a directory whose small files share leaves, and a disk with deltas.
#[test]
fn while_a_supernode_is_down_backups_go_round_their_last_versions_and_hide_no_missing_mount() {
    let grid = crate::harness::Grid::up("--nodes 18");
    let script = r#"
        each() { for n in {1..12}; do "$@" $n & jobs+=($!); done; for job in "${jobs[@]}"; do wait $job; done; jobs=(); }
        as_sealer() { gridvault --config sealer.toml "$@"; }
        disk() { gridvault put disk$1/x "${@:2}" --export-with qemu disk$1; }
        prepare() {
            mkdir -p srv$1/data dir$1; touch srv$1/motd; mount -t tmpfs none srv$1/data; echo $1 >srv$1/data/db
            gridvault backup srv$1/x srv$1; umount srv$1/data
            gridvault secret create secret$1; as_sealer put db$1/2027-01-03 --secret secret$1 -- echo $1
            head -c 6M /dev/urandom | split -b 40000 - dir$1/s; gridvault backup dir$1/x dir$1 --replace; rm dir$1/s?a
            head -c 8M /dev/urandom >raw$1; qemu-img convert -O qcow2 raw$1 disk$1; disk $1
            seq -f 'write -P 7 %.0f 512' 0 61440 8000000 | qemu-io -t unsafe disk$1 >/dev/null; disk $1
        }
        # Only a key whose own supernode is down may have to wait, unless it asks whether its token has sealed.
        is_down() { ! gridvault put $1 --unsealed --timeout 5s -- echo probe; }
        # Without its path's record, a directory is stored all the same, and replaces nothing.
        replace() {
            gridvault backup dir$1/x dir$1 --replace --unsealed --timeout 30s 2>said$1 && return
            cat said$1 >&2; grep -q 'compared only with its series' said$1 &&
                grep -q "older versions are kept, since dir$1/x version 2 is unproved" said$1
        }
        night() {
            { ! as_sealer put db$1/2027-01-04 --timeout 30s -- echo $1 || echo "db$1 has dropped its secret"; } &
            { ! gridvault put db$1/2027-01-05 --timeout 30s -- echo $1 || echo "db$1's new token has dropped it"; } &
            { ! gridvault backup srv$1/x srv$1 --replace --unsealed --timeout 30s || echo "srv$1 has hidden its mount"; } &
            { replace $1 || is_down dir$1/x || echo "dir$1 has waited"; } &
            disk $1 --unsealed --timeout 30s || is_down disk$1/x || echo "disk$1 has waited"; wait
        }"#;
    grid.token("sealer", "--role append --domain default");
    let Some(prepared) = grid.shell_with_mounts(&format!("{script}; each prepare")) else { return };
    prepared.succeeds();
    grid.settle();
    let victims = Vec::from_iter(grid.peers(0).into_iter().filter(|name| name != "node-01").take(4));
    let is_down = |it: &gridvault_api::SupernodeStatus| victims.iter().all(|name| it.peers.contains(name));
    grid.kill(&victims);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    crate::harness::wait_until("the first gateway knows what is down", || {
        let known = runtime.block_on(async { gridvault_api::BlockApi::hello(&grid.gateway()).await }).unwrap().down;
        let first_home =
            |prefix| gridvault_block::Home(u16::from_str_radix(&format!("{prefix:0<16}"), 2).unwrap().to_be_bytes());
        let mut down = grid.status().supernodes.into_iter().filter(is_down).map(|it| first_home(it.prefix));
        down.all(|home| known.iter().any(|range| range.contains(&home)))
    });
    let config = gridvault_grpc::ClientConfig::read(&grid.path("grid/client.toml")).unwrap();
    let config = gridvault_grpc::ClientConfig { gateways: vec![grid.endpoint()], discover: false, ..config };
    std::fs::write(grid.path("one.toml"), config.text().unwrap()).unwrap();
    let night = format!("export GRIDVAULT_CONFIG=one.toml{script}; each night");
    let outcome = grid.shell_with_mounts(&night).unwrap().succeeds();
    assert!(outcome.stdout.is_empty(), "{}", outcome.text());
}

#[test]
fn a_mount_is_missed_if_it_is_the_top_or_has_nothing_but_folders() {
    let script = r#"
        mkdir -p data srv/data; touch data/NOT_MOUNTED srv/motd
        for folder in data srv/data; do mount -t tmpfs none $folder; echo kept >$folder/db; done
        gridvault backup data data; gridvault backup srv srv; umount data; rm srv/data/db; mkdir srv/data/lost+found
        for key in data srv; do gridvault backup $key $key --replace || echo $?; done
        gridvault restore data - db --version 1; gridvault restore srv - data/db --version 1"#;
    assert_prints(script, "1 1 kept kept");
}

#[test]
fn a_mount_is_not_forgotten_with_the_key_that_an_abandonment_has_lost() {
    let grid = crate::harness::Grid::up("--nodes 24 --slots-per-node 1");
    let is_in_second = |key: &String| key.parse::<gridvault_api::Key>().unwrap().address().0[0] >= 0x80;
    let key = (0..).map(|number| format!("srv{number}")).find(is_in_second).unwrap();
    let first = "mkdir -p srv/data; touch srv/motd; mount -t tmpfs none srv/data; touch srv/data/db";
    let Some(first) = grid.shell_with_mounts(&format!("{first}; gridvault backup {key} srv")) else { return };
    first.succeeds();
    grid.kill(&grid.peers(1)[..6]);
    crate::harness::wait_until("it is abandoned", || {
        grid.run("supernode abandon 1 --accept-data-loss --timeout 5s");
        !grid.status().abandoned.is_empty()
    });
    for (flag, code) in [("", 1), ("", 1), ("--allow-empty", 0), ("", 0)] {
        grid.run(&format!("backup {key} srv {flag}")).exits(code);
    }
}
