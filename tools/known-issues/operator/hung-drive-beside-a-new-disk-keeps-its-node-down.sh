#!/usr/bin/env bash
# One of a node's two drives hangs, and the other has just been replaced by a new disk. The node never starts.
# CONTROL=1 has the drive fail with EIO in place of hanging. Needs python3-fusepy.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"
DISKS=2 up 13
must gridvault put key -- head -c 20M /dev/urandom
stop n1; rm -r disks/n1-1; mkdir disks/n1-1; gridvault disk init --force disks/n1-1
rm -r disks/n1-2 && mkdir disks/n1-2
/usr/bin/python3 - <<'END' &
import errno, fusepy
class Failed(fusepy.Operations):
    def getattr(self, path, fh=None):
        raise fusepy.FuseOSError(errno.EIO)
fusepy.FUSE(Failed(), "disks/n1-2", foreground=True)
END
drive=$!
trap 'kill -9 $drive' EXIT
must within 20 grep -q disks/n1-2 /proc/self/mounts
is_control || kill -STOP $drive
start n1
within 75 status_is 'all(.nodes[]; .up)' && { echo "ok: n1 is up with its other disk"; exit 0; }
tail -n1 n1.log
bug "after 75 s, n1 is still down: $(curl -s http://127.0.1.1:7420/readyz)"
