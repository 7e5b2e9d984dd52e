#!/bin/bash
# Runs the libvirt recipe of docs/disks.md, as it stands there, under a libvirtd of its own, in namespaces of its own.
# First come three ordinary nights with 64 KiB changed in each, and then killed backups, crashes and other mishaps.
#
#   GRIDVAULT_BIN=target/debug/gridvault tools/libvirt/recipe-uses-its-bitmap.sh
#
# Run it as root in the project's root, with libvirt-daemon, libvirt-daemon-driver-qemu, libvirt-clients, qemu-system-x86,
# qemu-utils and libnbd0. Exits 1 if a promise is broken, and 2 on any other trouble.
set -u
GRIDVAULT_BIN=$(realpath "$(command -v "${GRIDVAULT_BIN:-gridvault}")") GUIDE=$(realpath docs/disks.md)
if [[ -z ${WORK:-} ]]; then
    WORK=$(mktemp -d)
    trap 'rm -rf "$WORK"' EXIT
    export GRIDVAULT_BIN WORK
    unshare --net --mount --pid --fork --kill-child --mount-proc bash "$(realpath "$0")"
    exit
fi
must() { "$@" >"$WORK/said" 2>&1 || { echo "failed: $*"; tail -n 8 "$WORK/said" "$WORK/libvirtd.log"; exit 2; }; }
broken() { echo "BROKEN: $*"; exit 1; }
eventually() { for _ in {1..600}; do "$@" &>/dev/null && return; sleep 0.1; done; broken "never: $*"; }

cd "$WORK" && chown nobody . && mkdir -p bin home/run home/config/libvirt || exit 2
must ip link set lo up
export XDG_CACHE_HOME=$WORK/cache XDG_STATE_HOME=$WORK/state GRIDVAULT_CONFIG=$WORK/grid/client.toml
must "$GRIDVAULT_BIN" local up --dir grid --nodes 13 --node-capacity 1GiB

as_user=(setpriv --reuid nobody --regid nogroup --clear-groups env "HOME=$WORK/home" "XDG_RUNTIME_DIR=$WORK/home/run"
    "XDG_CACHE_HOME=$WORK/home/cache" "XDG_CONFIG_HOME=$WORK/home/config")
printf 'stdio_handler = "file"\nsecurity_driver = "none"\nmax_core = 0\n' >home/config/libvirt/qemu.conf
head -c 64M /dev/urandom >disk.raw
must qemu-img convert -O qcow2 disk.raw home/vm.qcow2
must qemu-img create -f qcow2 home/second.qcow2 8M
chown -R nobody: home
"${as_user[@]}" libvirtd >libvirtd.log 2>&1 &
export LIBVIRT_DEFAULT_URI="qemu+unix:///session?socket=$WORK/home/run/libvirt/libvirt-sock"
eventually test -S home/run/libvirt/libvirt-sock
# A session's daemon talks only to its own user.
printf '#!/bin/bash\nexec %s %s "$@"\n' "${as_user[*]}" "$(command -v virsh)" >bin/virsh
printf '#!/bin/bash\nexec %s "$@" --json >%s/put.json\n' "$GRIDVAULT_BIN" "$WORK" >bin/gridvault
chmod 755 bin bin/* && PATH=$WORK/bin:$PATH
cat >vm.xml <<END
<domain type='qemu'><name>vm</name><memory unit='MiB'>64</memory><os><type arch='x86_64'>hvm</type></os><devices>
<disk type='file'><driver name='qemu' type='qcow2'/><source file='$WORK/home/vm.qcow2'/><target dev='vda' bus='virtio'/></disk>
<disk type='file'><driver name='qemu' type='qcow2'/><source file='$WORK/home/second.qcow2'/><target dev='vdb' bus='virtio'/></disk>
</devices></domain>
END
must virsh define vm.xml
must virsh start vm --paused
virsh version | sed -n 's/^Using library: //p; s/^Running hypervisor: //p'
sed -n '/^#!\/bin\/bash/,/^```/p' "$GUIDE" | sed "\$d; s|/var/lib/libvirt/qemu|$WORK/home|" >recipe.sh

turn=0
guest_writes() {
    turn=$((turn + 1))
    local write="write -P $turn ${turn}M 64k" device="qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend"
    must virsh qemu-monitor-command vm --hmp "$device \"$write\""
    must virsh qemu-monitor-command vm --hmp "$device flush"
    must qemu-io -f raw -c "$write" disk.raw
}
restores() {
    must "$GRIDVAULT_BIN" get vms/vm/vda restored
    cmp restored "$1" || broken "the restored disk is another"
}
night() {
    guest_writes
    must bash recipe.sh vm
    read_bytes=$(grep -o '"read_bytes": *[0-9]*' put.json | grep -o '[0-9]*$') || exit 2
    echo "$1: read $read_bytes bytes"
    restores disk.raw
    has_no_job || broken "the job is left open"
    [[ $(virsh checkpoint-list vm --name | grep -c -e -vda) == 1 ]] || broken "checkpoints are left over"
}
has_no_job() { ! virsh backup-dumpxml vm &>/dev/null; }
# Starts a backup that stalls with its export open, in a process group of its own, which is $group.
start_stalled() {
    setsid bash recipe.sh vm >stalled.log 2>&1 &
    group=$!
    eventually pgrep -g $group -x gridvault
    put=$(pgrep -g $group -x gridvault)
    until pgrep -P "$put" >/dev/null; do kill -0 "$put" || exit 2; done
    kill -STOP "$put"
    eventually virsh backup-dumpxml vm
}
cheap_night() { night "$1"; ((read_bytes < 16 << 20)) || broken "$1: most of the disk was read"; }
# Keeps the full comparison of every seventh night out of what follows.
begin_anew() { must "$GRIDVAULT_BIN" rm vms/vm/vda; night "a full read"; }

for number in 1 2 3; do night "night $number"; done
echo "with 64 KiB changed, the third night read $((read_bytes * 100 >> 26))% of the disk"
((read_bytes < 16 << 20)) || exit 1

start_stalled
cp disk.raw frozen.raw
guest_writes
kill -CONT "$put" && wait $group || exit 2
restores frozen.raw
cheap_night "after the guest wrote during a backup"

begin_anew
start_stalled
kill -KILL "$put"
eventually has_no_job
cheap_night "after put was killed"
start_stalled
kill -KILL -- -$group
cheap_night "after put and its hook were killed"

must gridvault put vms/vm/vdb --export-with libvirt vm vdb "$WORK/home"
cheap_night "after a backup of the other disk"
virsh checkpoint-list vm --name | grep -q -e -vdb || broken "the other disk has lost its checkpoint"

crash() {
    kill -KILL "$(<home/run/libvirt/qemu/run/vm.pid)"
    eventually is_off
}
is_off() { [[ $(virsh domstate vm) == "shut off"* ]]; }
restart() { must virsh managedsave vm; must virsh start vm --paused; }
guest_writes
crash
bash recipe.sh vm &>/dev/null && broken "a machine that is off was backed up"
must virsh start vm --paused
night "after a crash"
restart
night "after a clean restart"
((read_bytes >= 64 << 20)) || broken "a bitmap was believed across a restart"
cheap_night "the night after"
# The image now has the bitmap, which the crash leaves marked as in use.
restart
start_stalled
crash
must virsh start vm --paused
kill -CONT "$put"
wait $group && broken "a backup has outlived its machine"
night "after a crash during a backup"
cheap_night "the night after"

must virsh snapshot-create-as vm overlay --disk-only --no-metadata
night "under a new overlay"
# Dropping the old checkpoint has written to what is now a backing file.
night "the night after"
cheap_night "the next night"
must virsh managedsave vm
must qemu-io -f qcow2 -c "write -P 99 60M 4k" home/vm.qcow2
must qemu-io -f raw -c "write -P 99 60M 4k" disk.raw
must virsh start vm --paused
night "after a write to the backing file"

must virsh managedsave vm
left=$(qemu-img info --backing-chain home/vm.overlay)
(($(grep -c 'name: gridvault-' <<<"$left") == 1)) || broken "bitmaps are left in the images: $left"
echo "all promises are kept"
