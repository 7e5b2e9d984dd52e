//! A share fails in a way that looks like the end of a listing or a file. It is read again, or the good version stays.

use crate::odd_files::{assert_prints, through_fuse};

/// The server's `fails(path)` is true for names that begin with `odd`, once for each byte in the file `failures`.
const FAILS: &str = r#"
    def fails(self, path):
        left = os.path.basename(path).startswith("odd") and os.path.getsize("failures")
        if left: os.truncate("failures", left - 1)
        return left
    def unless_it_fails(self, path, code):
        if self.fails(path): raise fusepy.FuseOSError(code)"#;

/// Backs `view` up while the share fails once, and while it keeps failing. Prints each exit code, whether the newest complete
/// version has all, and what an incomplete one lacks. `prepare` fills `real`.
#[track_caller]
fn assert_outcomes(quirks: &str, prepare: &str, expected: &str) {
    let script = format!(
        r#"
        touch failures; echo plain >real/other; {prepare}
        for count in 1 1000000; do
            truncate -s $count failures; gridvault backup nas view --replace && echo 0 || echo $?
            rm -rf out; gridvault restore nas out; diff -r real out && echo whole
        done
        gridvault backup nas view --allow-changing || echo $?
        gridvault files nas --json | grep missing | grep -oP '"path":"\K[^"]*'"#
    );
    assert_prints(&(through_fuse(&format!("{FAILS}{quirks}")) + &script), expected);
}

/// The second call for the folder's names fails.
#[test]
fn a_listing_that_breaks_off_is_made_again() {
    let script = r#"
        mkdir real/letters; (cd real/letters; seq 1000 3999 | xargs touch -d @1000); sleep 1
        strace -fqq -o calls -P $PWD/view/letters -e trace=getdents64 -e inject=getdents64:error=ENOENT:when=2 \
            gridvault backup nas $PWD/view
        grep -q INJECTED calls; gridvault files nas | grep -c letters/[0-9]"#;
    assert_prints(&(through_fuse("\n    pass") + script), "3000");
}

#[test]
fn a_folder_whose_listing_fails_is_not_stored_as_empty() {
    let quirks = r#"
    def readdir(self, path, fh): return self.unless_it_fails(path, errno.ENOENT) or os.listdir(path)"#;
    assert_outcomes(quirks, "mkdir real/odd; echo 1 >real/odd/letter", "0 whole 1 whole 1 odd");
}

/// What is newer than the backup may come and go, and a server's clock may be ahead.
#[test]
fn a_file_that_fails_to_open_does_not_pass_for_a_new_one_that_has_gone() {
    let quirks = r#"
    def open(self, path, flags): return self.unless_it_fails(path, errno.ENOENT) or os.open(path, flags)"#;
    assert_outcomes(quirks, "echo 1 >real/odd; touch -d tomorrow real/odd", "0 whole 1 whole 1 odd");
}

const HALF: &str = r#"
    def read(self, path, size, offset, fh):
        half = os.fstat(fh).st_size // 2
        return os.pread(fh, max(0, half - offset) if offset + size > half and self.fails(path) else size, offset)"#;

#[test]
fn a_file_that_ends_before_its_size_is_not_stored_as_whole() {
    for bytes in [100, 300_000, 5_000_000] {
        assert_outcomes(HALF, &format!("head -c {bytes} /dev/urandom >real/odd"), "0 whole 1 whole 1 odd");
    }
}

#[test]
fn a_failure_beyond_an_understated_size_is_not_the_files_end() {
    let script = r#"
        mkdir in; touch in/{other,memory}; mount --bind /proc/$$/mem in/memory
        gridvault backup all in || echo $?; gridvault files all --json | grep missing | grep -oP '"path":"\K[^"]*'"#;
    assert_prints(script, "1 memory");
}

#[test]
fn the_kernels_own_files_may_have_less_than_their_size() {
    let script = r#"
        mkdir in; touch in/file; mount --bind /sys/devices/system/cpu/possible in/file; cat in/file >content
        gridvault backup sys in; restored sys file | cmp - content
        gridvault put one in/file; gridvault get one | cmp - content && echo same"#;
    assert_prints(script, "same");
}

/// A mount of backups is a FUSE server that tells of holes. strace makes it one that has nothing of the file.
#[test]
fn what_a_server_lacks_of_a_sparse_file_is_no_hole() {
    let script = r#"
        mkdir in view; echo 1 >in/other; truncate -s 8M in/odd; gridvault backup first in
        gridvault mount view & trap "kill $!" EXIT
        until mountpoint -q view; do kill -0 $!; sleep 0.1; done
        share=$PWD/view/first/1
        ended() { strace -fqq -o calls -P $share/odd -e trace=pread64,preadv2 -e inject=pread64,preadv2:retval=0 "$@"; }
        gridvault backup nas $share; gridvault restore nas out; diff -r in out; stat -c %b out/odd
        ended gridvault backup nas $share || echo $?
        ended gridvault put one $share/odd || echo $?"#;
    assert_prints(script, "0 1 1");
}

#[test]
fn attributes_that_fail_as_if_their_file_had_gone_are_named_as_missing() {
    let quirks = r#"
    def listxattr(self, path):
        if "odd" in path[len(real):]: raise fusepy.FuseOSError(errno.ENOENT)
        return []"#;
    let script = r#"
        mkdir real/odd-folder; echo 1 >real/odd-file
        gridvault backup nas view || echo $?; gridvault files nas | grep -c 'missing.*odd.*attributes'
        gridvault backup nas view --allow-missing-attributes; restored nas odd-file"#;
    assert_prints(&(through_fuse(quirks) + script), "1 2 1");
}

#[test]
fn a_folder_that_cannot_be_looked_at_is_not_left_out_as_a_file() {
    let quirks = r#"
    def getattr(self, path, fh=None):
        if path.endswith("/odd"): raise fusepy.FuseOSError(errno.EIO)
        return super().getattr(path)"#;
    let script = r#"
        mkdir real/odd; touch real/{,odd/}letter.txt
        gridvault backup nas view --exclude '*' --exclude '!*/' --exclude '!*.txt' || echo $?"#;
    assert_prints(&(through_fuse(quirks) + script), "1");
}

/// This share counts no blocks, as the kernel's own files do not.
#[test]
fn put_stores_no_file_that_ends_before_its_size() {
    let script = r#"
        for bytes in 100 300000 5000000; do
            head -c $bytes /dev/urandom >real/odd$bytes; : >failures; gridvault put dump view/odd$bytes
            truncate -s 1M failures; gridvault put dump view/odd$bytes --replace || echo $?
            # Nor one that cannot seek.
            strace -fqq -o calls -P $PWD/view/odd$bytes -e trace=lseek -e inject=lseek:error=ESPIPE \
                gridvault put dump $PWD/view/odd$bytes --replace || echo $?
            gridvault get dump | cmp - real/odd$bytes
        done"#;
    assert_prints(&(through_fuse(&format!("{FAILS}{HALF}")) + script), "1 1 1 1 1 1");
}

/// If the size is asked for during a short read, the kernel keeps it, and makes up the rest with zeros in its cache.
#[test]
fn put_stores_no_zeros_in_place_of_a_short_read() {
    let quirks = r#"
    def read(self, path, size, offset, fh):
        if self.fails(path): os.stat(path.replace("/real/", "/view/")); size //= 3
        return os.pread(fh, size, offset)"#;
    let script = r#"
        for bytes in 3000 300000 5000000; do
            head -c $bytes /dev/urandom >real/odd$bytes; : >failures; gridvault put dump view/odd$bytes
            for count in 1 2 3; do
                truncate -s $count failures; gridvault put dump view/odd$bytes --replace || test $? = 1
                test $(stat -c %s failures) -lt $count; gridvault get dump | cmp - real/odd$bytes
            done
            truncate -s 1M failures; gridvault put dump view/odd$bytes --replace || echo $?
            gridvault get dump | cmp - real/odd$bytes
        done"#;
    let server = through_fuse(&format!("{FAILS}{quirks}")).replace("nothreads=True", "nothreads=False");
    assert_prints(&(server + script), "1 1 1");
}

/// Every reading then gets the same zeros. One file lacks its second half, and one a stretch in its middle. A user who may
/// only read a file cannot ask what the cache has of it.
#[test]
fn a_share_that_is_always_short_at_one_place_gives_no_zeros_and_keeps_its_true_ones() {
    let quirks = r#"
    def read(self, path, size, offset, fh):
        lacking = {"end": range(150000, 1 << 30), "middle": range(150000, 151000)}.get(os.path.basename(path), range(0))
        if offset < lacking.stop and offset + size > lacking.start:
            os.stat(path.replace("/real/", "/view/")); size = max(0, lacking.start - offset)
        return os.pread(fh, size, offset)"#;
    let script = r#"
        head -c 300000 /dev/urandom | tee real/end >real/middle; head -c 5000000 /dev/zero >real/zeros
        chown 1234 real/*; mount -o remount,ro,bind view
        for user in env 'setpriv --bounding-set=-fowner'; do
            cat view/zeros >/dev/null; $user gridvault put zeros view/zeros; gridvault get zeros | cmp - real/zeros
            for name in end middle; do
                $user gridvault put dump view/$name || echo $?
                strace -fqq -o calls -P $PWD/view/$name -e trace=lseek -e inject=lseek:error=ESPIPE \
                    $user gridvault put dump $PWD/view/$name || echo $?
            done
            cat view/zeros >/dev/null; $user gridvault backup nas view || echo $?
            gridvault files nas --json | grep missing | grep -oP '"path":"\K[^"]*'
            rm -rf out; gridvault restore nas out || true; cmp out/zeros real/zeros
        done"#;
    let server = through_fuse(quirks).replace("nothreads=True", "nothreads=False");
    assert_prints(&(server + script), "1 1 1 1 1 end middle 1 1 1 1 1 end middle");
}

/// Each opening empties the file's cache, and so hides that a read has gone through it. A mapping keeps pages there.
#[test]
fn a_program_that_opens_or_maps_a_file_neither_hides_a_short_read_nor_fails_a_whole_one() {
    let quirks = r#"
    def read(self, path, size, offset, fh):
        os.stat(path.replace("/real/", "/view/")); __import__("time").sleep(0.01)
        return os.pread(fh, max(0, min(size, os.fstat(fh).st_size // 2 - offset)) if "odd" in path else size, offset)"#;
    let script = r#"
        head -c 100000 /dev/urandom >real/odd; head -c 1000 real/odd >real/odd-page; head -c 100000 /dev/zero >real/zeros
        stored() { for night in $(seq $2); do gridvault put $1 view/$1 && echo stored; done | wc -l; touch done; wait $!; rm done; }
        opening() { (while test ! -e done; do : <view/$1; done) & }
        mapping() {
            python3 -c "if True:
                import mmap, os, time
                pages = mmap.mmap(os.open('view/$1', os.O_RDONLY), 0, prot=mmap.PROT_READ)
                while not os.path.exists('done'): pages[-1]; open('mapped', 'w'); time.sleep(0.001)" &
            until test -e mapped; do kill -0 $!; sleep 0.01; done
        }
        opening odd; stored odd 10; opening odd-page; stored odd-page 10; opening zeros; stored zeros 1
        mapping odd; stored odd 3; gridvault get zeros | cmp - real/zeros"#;
    let server = through_fuse(quirks).replace("nothreads=True", "nothreads=False");
    assert_prints(&(server + script), "0 0 1 0");
}

#[test]
fn an_attribute_that_is_listed_and_not_found_is_read_again_or_named_as_missing() {
    let quirks = r#"
    def listxattr(self, path): return ["user.owner"] if path.endswith("/odd") else []
    def getxattr(self, path, name, position=0):
        if name != "user.owner": raise fusepy.FuseOSError(errno.ENODATA)
        return self.unless_it_fails(path, errno.ENODATA) or b"alice""#;
    let script = r#"
        echo 1 >real/odd; truncate -s 1 failures; gridvault backup nas view; gridvault restore nas out
        python3 -c 'import os; print(os.getxattr("out/odd", "user.owner").decode())'
        truncate -s 1M failures; gridvault backup nas view || echo $?; gridvault files nas | grep -c 'missing.*odd.*attributes'"#;
    assert_prints(&(through_fuse(&format!("{FAILS}{quirks}")) + script), "alice 1 1");
}

/// A mapped page of a share that keeps the cache cannot be dropped, so nothing tells made-up zeros from true ones.
#[test]
fn a_reading_that_a_mapped_page_leaves_unproved_replaces_nothing_unless_it_is_as_last_night() {
    let quirks = r#"
    def read(self, path, size, offset, fh):
        os.stat(path.replace("/real/", "/view/"))
        return os.pread(fh, max(0, min(size, 50000 - offset)) if os.path.exists("broken") else size, offset)"#;
    let script = r#"
        mapped() { python3 -c "if True:
            import mmap, os, subprocess, sys
            file = os.open('view/file', os.O_RDONLY); os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
            pages = mmap.mmap(file, 0, prot=mmap.PROT_READ); pages[:]
            print(subprocess.call(sys.argv[1:]))" gridvault "$@"; }
        (head -c 90000 /dev/urandom; head -c 10000 /dev/zero) >real/file
        gridvault put one view/file; gridvault backup all view; mapped backup all view --replace
        touch broken; mapped put one view/file --replace 2>said; grep -c 'may have zeros' said
        mapped backup all view --replace; mapped backup all view --replace
        gridvault get one --version 1 | cmp - real/file; gridvault restore all - file --version 2 | cmp - real/file
        rm broken; mapped backup all view --replace --read-all --allow-changing; gridvault ls all --versions | wc -l"#;
    let server = through_fuse(quirks).replace("nothreads=True", "nothreads=False, kernel_cache=True");
    assert_prints(&(server + script), "0 1 1 1 1 0 1");
}

/// ntfs-3g keeps the cache, and a database that is open keeps a file mapped.
#[test]
fn a_mapped_file_on_a_local_disk_under_fuse_keeps_no_version_from_being_replaced() {
    let script = r#"
        truncate -s 20M image; mkntfs -Fqf image >&2; mkdir disk; device=$(losetup --find --show image)
        ntfs-3g $device disk; losetup -d $device; trap 'umount -l disk' EXIT; head -c 32K /dev/zero >disk/shared
        python3 -c 'if True:
            import mmap, os, subprocess
            pages = mmap.mmap(os.open("disk/shared", os.O_RDONLY), 0, prot=mmap.PROT_READ); pages[:]
            for night in range(2): subprocess.check_call("gridvault backup disk disk --replace".split())'
        gridvault ls disk --versions | wc -l"#;
    assert_prints(script, "1");
}
