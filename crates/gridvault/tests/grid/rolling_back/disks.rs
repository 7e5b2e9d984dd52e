//! `get` writes over no disk that was plainly not meant, and gives nobody more rights than a new file would.

use crate::odd_files::assert_prints;

const DISKS: &str = r#"
    head -c 8M /dev/urandom >monday; gridvault put vm monday; head -c 8M /dev/urandom | tee tuesday image >volume
    device=$(losetup --find --show volume); trap 'losetup -d $device; kill $other || :' EXIT"#;

#[test]
fn a_disk_that_a_machine_has_open_is_refused() {
    let script = r#"
        for target in $device image; do
            rm -f socket; qemu-nbd -f raw --persistent --socket $PWD/socket $target & other=$!
            until qemu-img info "nbd+unix://?socket=$PWD/socket" >&2; do kill -0 $other; sleep 0.1; done
            for flag in '' --in-place; do gridvault get vm $target $flag || echo $?; done; cmp $target tuesday
            kill $other; wait $other || :; gridvault get vm $target --in-place; cmp $target monday
        done"#;
    assert_prints(&format!("{DISKS}{script}"), "1 1 1 1");
}

#[test]
fn no_machine_starts_on_a_disk_that_is_being_restored() {
    let script = r#"
        for line in "$device" "$device --in-place" image "image --in-place" "new --in-place"; do
            gridvault get vm $line --limit 20KiB & other=$!; target=${line% *}
            until test -e $target && grep -q "OFDLCK.*:$(stat -c %i $target) " /proc/locks; do kill -0 $other; sleep 0.05; done
            qemu-io -f raw -c 'write 0 512' $target >&2 || echo kept out; kill $other; wait $other || :
        done"#;
    assert_prints(&format!("{DISKS}{script}"), &["kept out"; 5].join(" "));
}

#[test]
fn a_raw_disk_does_not_replace_an_image() {
    let script = r#"
        head -c 2M /dev/urandom >raw; gridvault put raw raw
        for format in qcow2 vmdk vhdx vdi vpc qed; do
            qemu-img convert -O $format raw image; cp image before
            for flag in '' --in-place; do gridvault get raw image $flag || echo $?; done; cmp image before
            gridvault put image image; echo more >>image; gridvault get image image --in-place; cmp image before
        done | uniq -c"#;
    assert_prints(script, "12 1");
}

#[test]
fn in_place_drops_the_set_id_bits_of_a_file_that_it_changes() {
    let script = r#"
        head -c 100K /dev/urandom >program; gridvault put program program
        echo other >differs; cp program same; cat program program >longer; chmod 6755 differs longer same
        for file in differs longer same; do gridvault get program $file --in-place; stat -c %a $file; done"#;
    assert_prints(script, "755 755 6755");
}

#[test]
fn in_place_asks_for_another_try_after_an_outage() {
    let script = r#"
        head -c 60M /dev/urandom >disk; gridvault put vm disk
        gridvault get vm copy --in-place --limit 2MiB --timeout 20s 2>said & client=$!
        until test -s copy; do kill -0 $client; sleep 0.05; done
        kill -STOP $client; gridvault local down --dir grid >&2; kill -CONT $client
        wait $client || echo $?; grep -o 'copy is half restored' said"#;
    assert_prints(script, "75 copy is half restored");
}
