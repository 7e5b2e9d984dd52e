//! Holes cost a restore or a comparison neither time nor room.

use crate::odd_files::assert_prints;

const XFS: &str = "truncate -s 1G image; mkfs.xfs -q image; mkdir xfs; mount -o loop image xfs";

#[test]
fn a_file_of_an_exabyte_is_rolled_back_and_compared() {
    let script = r#"
        cd xfs; mkdir home; echo good >home/notes; truncate -s 1E home/log; echo monday >>home/log; gridvault backup home home
        truncate -s 1E home/notes; timeout -s KILL 200 gridvault restore home home --delete; cat home/notes
        # Once its zeros lie otherwise, and once its data differs.
        dd if=/dev/zero of=home/log bs=1M seek=5 count=1 conv=notrunc; gridvault backup home home
        truncate -s 1E home/log; echo sunday >>home/log; gridvault backup home home
        for version in 2 3; do timeout -s KILL 200 gridvault diff home 1 $version; done"#;
    assert_prints(&format!("{XFS}{script}"), "good m log M log");
}

/// XFS reserves room beyond the end of a file that grows.
#[test]
fn a_thin_disk_stays_thin_on_xfs() {
    let script = r#"
        mkdir in; for at in {0..31} {32..200..8}; do dd if=/dev/urandom of=in/disk bs=1M seek=$at count=1 status=none; done
        gridvault backup tree in; gridvault put vm in/disk
        gridvault restore tree xfs/out; gridvault get vm xfs/got; gridvault get vm xfs/mended --in-place
        umount xfs; mount -o loop image xfs
        for file in xfs/{out/disk,got,mended}; do cmp in/disk $file; echo $(($(stat -c %b $file) / 2048 < 60)); done"#;
    assert_prints(&format!("{XFS}{script}"), "1 1 1");
}
