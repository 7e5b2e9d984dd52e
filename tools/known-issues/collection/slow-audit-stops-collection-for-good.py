#!/usr/bin/env python3
"""An audit whose final comparison takes a leader over 30 s never ends, and no epoch opens again.

A supernode of the default size has 20 million blocks or more, and the comparison reads a list of 1 GB from the leader's
disk. Here it has 1.2 million, and a preloaded library makes each read of a temporary file (128 KiB) take 0.13 s instead.
Nothing else is slowed, and nothing fails. Needs cc, and Python's grpc and blake3. Takes five minutes.
"""
import json, os, re, signal, subprocess as sp, sys, tempfile, time, traceback

BLOCKS, PATIENCE = 1_200_000, 180
SHIM = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *into, size_t length, off64_t at) {
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (length > 100000 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/drafts/")
        && !access(getenv("SLOW_WHILE"), F_OK)) usleep(130000);
    return syscall(SYS_pread64, fd, into, length, at);
}
"""


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def message(*fields):
    return b"".join(varint(k << 3) + varint(v) if isinstance(v, int) else varint(k << 3 | 2) + varint(len(v)) + v
                    for k, v in fields)


def parse(data):
    at = 0
    def number():
        nonlocal at
        value = shift = 0
        while True:
            value, shift, at = value | (data[at] & 127) << shift, shift + 7, at + 1
            if data[at - 1] < 128:
                return value
    while at < len(data):
        key, value = number(), number()
        if key & 7 == 2:
            value, at = data[at:at + value], at + value
        yield key >> 3, value


def gv(*words, **more):
    return sp.run([os.environ["GRIDVAULT_BIN"], *words], check=True, stdout=sp.PIPE, stderr=sp.DEVNULL, **more).stdout


def store_a_tree():
    """One backup of many tiny leaves, which cost garbage collection as much as any others."""
    import blake3, grpc
    channel = grpc.insecure_channel(re.search(r"127\.[0-9.]+:[0-9]+", open("grid/client.toml").read())[0])
    def call(name, *fields):
        for attempt in range(200, -1, -1):
            try:
                return list(parse(channel.unary_unary(f"/gridvault.v1.Blocks/{name}")(message(*fields))))
            except grpc.RpcError:
                if not attempt:
                    raise
                time.sleep(0.2)
    hello = dict(call("Hello"))
    def block(children, data):
        described = b"".join(it[1] + bytes([it.get(3, 0)]) + it[4].to_bytes(8, "little")
                             for it in (dict(parse(child)) for child in children))
        key = b"gridvault v2" + hello[5] + len(children).to_bytes(4, "little")
        address = blake3.blake3(data + described, key=key).digest()
        return 1, message((1, address), *((2, child) for child in children), (3, message((2, len(data)), (3, data))))
    write = lambda blocks: [receipt for _, receipt in call("Write", *blocks)]
    parents = []
    for first in range(0, BLOCKS, 1000):
        leaves = write(block([], number.to_bytes(8, "little")) for number in range(first, first + 1000))
        parents += write([block(leaves, b"")])
    top = write([block(write([block(parents[:1000], b""), block(parents[1000:], b"")]), b"")])[0]
    call("WriteRoot", (1, os.urandom(16)), (2, hello[2]), (3, b"kept"), (4, message((1, top))))


def check():
    sp.run("ip link set lo up && cc -O -shared -fPIC -x c -o slow.so -", shell=True, check=True, input=SHIM.encode())
    os.environ["GRIDVAULT_CONFIG"] = os.path.abspath("grid/client.toml")
    gv(*"local --dir grid up --nodes 12 --insecure --slots-per-node 0".split(),
       env={**os.environ, "LD_PRELOAD": os.path.abspath("slow.so"), "SLOW_WHILE": os.path.abspath("slow")})
    status = lambda: json.loads(gv("status", "--json"))
    store_a_tree()
    gv("gc", "--audit", timeout=300)
    print("at full speed the audit agrees", flush=True)

    gv("put", "old", input=os.urandom(32 << 20))
    gv("rm", "old")
    open("slow", "w").close()
    began, audited = time.time(), status()["epoch"] + 1
    sp.Popen([os.environ["GRIDVAULT_BIN"], "gc", "--audit"], stderr=sp.DEVNULL)
    # First the counting, which is slow too, and may take as long as it likes.
    while (now := status())["epoch"] <= audited and (now["epoch"], now["collection"]["round_results"]) != (audited, 1):
        assert time.time() < began + 900, "the counting has not finished"
        time.sleep(1)
    counted = time.time()
    print(f"the round of epoch {audited} has its result after {counted - began:.0f} s", flush=True)
    while (now := status())["epoch"] <= audited and time.time() < counted + PATIENCE:
        time.sleep(1)
    if now["epoch"] > audited:
        return False, f"the next epoch opened {time.time() - counted:.0f} s after the round's result"
    return True, f"{PATIENCE} s after the round's result, epoch {audited} is still open; the grid is {now['health']}"


if "IN_OWN_NAMESPACE" not in os.environ:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    program = os.path.abspath(os.environ.get("GRIDVAULT_BIN", "gridvault"))
    with tempfile.TemporaryDirectory() as folder:
        child = sp.Popen([*"unshare -nmpf --kill-child --mount-proc".split(), sys.executable, "-B", os.path.abspath(__file__)],
                         cwd=folder, env={**os.environ, "IN_OWN_NAMESPACE": "1", "GRIDVAULT_BIN": program})
        try:
            code = child.wait()
        finally:
            child.kill(), child.wait(), time.sleep(0.5)
    sys.exit({10: 0, 11: 1}.get(code, 2))
try:
    is_there, figure = check()
except Exception:
    traceback.print_exc()
    os._exit(2)
print(figure, flush=True)
os._exit(10 + is_there)
