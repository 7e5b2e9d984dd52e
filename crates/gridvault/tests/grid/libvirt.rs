//! The hook for libvirt, against a stand-in for `virsh`. `tools/libvirt` tests it against the real one.

use std::fs;

use crate::harness::Grid;

/// As in libvirt, a checkpoint is a bitmap of its name, and a backup job is an NBD server.
const VIRSH: &str = r#"#!/bin/bash -e
shift
field() { grep -oP "$1\K[^'<]+" "$2" || :; }
case $1 in
    dominfo) echo "UUID: $UUID" ;;
    domid) echo 1 ;;
    domstats) printf '  block.0.name=vda\n  block.0.path=%s\n' "$PWD/disk" ;;
    checkpoint-list) qemu-img info --output json disk | jq -r '."format-specific".data.bitmaps[]?.name' ;;
    checkpoint-delete) qemu-img bitmap --remove disk "$3" ;;
    backup-dumpxml) cat job.xml ;;
    backup-begin)
        exported=$(field "exportbitmap='" "$3")
        [[ -z $exported ]] || qemu-img bitmap --add --merge "$(field '<incremental>' "$3")" disk "$exported"
        qemu-img bitmap --add disk "$(field '<name>' "$4")"
        qemu-nbd -rt --fork --pid-file nbd.pid -x vda -k "$(field "socket='" "$3")" ${exported:+-B "$exported"} disk &>/dev/null
        cp "$3" job.xml ;;
    domjobabort)
        kill "$(<nbd.pid)"
        until qemu-io -c flush disk 2>/dev/null; do sleep 0.1; done
        field "exportbitmap='" job.xml | xargs -r qemu-img bitmap --remove disk
        rm job.xml ;;
    *) exit 1 ;;
esac"#;

#[test]
fn an_overlay_that_is_flattened_and_copied_over_its_image_while_the_machine_is_off_is_backed_up_as_it_is() {
    let script = r#"
        chmod +x virsh; PATH=$PWD:$PATH; sockets=$(mktemp -d); export UUID=$(</proc/sys/kernel/random/uuid)
        trap 'kill $qemu || :; rm -r $sockets' EXIT
        start() {
            sh -c 'touch started; while sleep 0.1; do :; done' qemu -uuid $UUID -S &>/dev/null & qemu=$!
            until rm started 2>/dev/null; do sleep 0.1; done
        }
        stop() { kill $qemu; wait $qemu || :; }
        night() {
            read_bytes=$(gridvault put vm --json --export-with libvirt vm vda $sockets | jq .read_bytes)
            qemu-img convert disk raw; gridvault get vm | cmp - raw >&2 || echo wrong
            ((read_bytes < 32 << 20)) && echo part || echo all
        }
        head -c 64M /dev/urandom >raw; qemu-img convert -O qcow2 raw disk
        start; night; qemu-io -c 'write -P 1 5M 4k' disk >&2; night

        # The guest writes. Then a snapshot's overlay gets an empty bitmap of the same name.
        qemu-io -c 'write -P 2 20M 4k' disk >&2; qemu-img create -qf qcow2 -F qcow2 -b disk overlay
        qemu-img bitmap --add overlay $(virsh --quiet checkpoint-list)
        stop; qemu-img convert --bitmaps -O qcow2 overlay flat; cp flat disk
        start; night; night
        # Nothing is believed of a machine whose process cannot be seen.
        stop; night; night"#;
    let grid = Grid::up("--nodes 12");
    fs::write(grid.path("virsh"), VIRSH).and_then(|()| fs::write(grid.path("script"), script)).unwrap();
    let outcome = grid.shell("bash -e script").succeeds();
    assert_eq!(String::from_utf8_lossy(&outcome.stdout), "all\npart\nall\npart\nall\nall\n", "{}", outcome.stderr);
}
