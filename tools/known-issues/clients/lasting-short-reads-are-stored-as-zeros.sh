#!/bin/bash
# A FUSE share slowly delivers only half of a file, each time, while another program looks at the file's size. The kernel gives
# both readings zeros for the rest, and the backup exits 0. With CONTROL=1 nobody looks.
# shellcheck source=../copies/lib.sh
. "$(dirname "$(realpath "$0")")/../copies/lib.sh"
up first
mkdir real view; head -c 100000 /dev/urandom >real/file; echo 1 >real/other
/usr/bin/python3 - <<'END' &
import os, time, fusepy
class Half(fusepy.Operations):
    def __call__(self, name, path, *rest): return super().__call__(name, "real" + path, *rest)
    def getattr(self, path, fh=None):
        about = os.lstat(path)
        return {k: getattr(about, k) for k in "st_mode st_size st_nlink st_mtime st_ctime st_blocks".split()}
    def readdir(self, path, fh): return os.listdir(path)
    def read(self, path, size, offset, fh):
        time.sleep(0.5)
        return open(path, "rb").read(50000)[offset:offset + size]
fusepy.FUSE(Half(), "view", foreground=True, attr_timeout=0)
END
eventually mountpoint -q view
is_control || while stat view/file &>/dev/null; do sleep 0.02; done &
gridvault backup nas view
status=$?
umount -l view
if [[ $status == 0 ]]; then
    must gridvault restore nas out
    cmp real/file out/file || bug "the backup exits 0, and holds zeros in place of half of the file"
fi
