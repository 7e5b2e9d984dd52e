#!/bin/bash
# A checkpoint's name is used again under another key, and the version that says so is deleted.
. "$(dirname "$0")/lib.sh"
need qemu-img qemu-nbd qemu-io
night() { # NEW [OLD]
    must qemu-img bitmap --add disk.qcow2 "$1"
    must qemu-nbd --fork --read-only --allocation-depth ${2:+--bitmap "$2"} --socket "$PWD/$1.sock" disk.qcow2
    gv put "vm/$day" --nbd "nbd+unix:///?socket=$PWD/$1.sock" --checkpoint "$1" ${2:+--bitmap "$2"}; code=$?
    until qemu-img info disk.qcow2 >/dev/null 2>&1; do sleep 0.1; done
}
head -c 16M /dev/urandom >raw; must qemu-img convert -O qcow2 raw disk.qcow2
day=mon; night n1; ((code == 0)) || no_setup "the first put failed"
must qemu-io -c 'write -q -P 7 5M 4k' disk.qcow2
must qemu-img bitmap --remove disk.qcow2 n1
day=sun; night n1; ((code == 0)) || no_setup "the second put failed"
must gv rm vm/sun
day=mon; night n2 n1; ((code == 0)) || verdict 0 "put refused"
must gv get vm/mon got; must qemu-img convert disk.qcow2 want
wrong=$(cmp -l got want | wc -l)
verdict "$wrong" "put exited 0, with $wrong wrong bytes"
