#!/usr/bin/python3
"""The first of two name servers stops answering. The second answers at once, so every lookup succeeds, after the resolver's
default 5 s (resolv.conf(5), `timeout`). The grid goes by names, as in docs/operations.md, and no node fails.

Exits 1 if a backup or a restore then fails, 0 if both work, 2 on any other trouble. Needs root, for namespaces of its own.
With --restart, the coordinator is restarted too. With --etcd, the registry is in etcd. With --control, both servers answer.
"""

import os
import shutil
import socket
import struct
import subprocess as sp
import sys
import tempfile
import threading
import time
import traceback

BIN = os.path.abspath(shutil.which(os.environ.get("GRIDVAULT_BIN", "gridvault")))
NODES, IDLE_S, LIMIT_S = 14, 70, 90

if "INSIDE" not in os.environ:
    with tempfile.TemporaryDirectory() as folder:
        words = "unshare --net --mount --pid --fork --kill-child --mount-proc".split()
        code = sp.run(
            words
            + [sys.executable, "-Bu", os.path.abspath(sys.argv[0])]
            + sys.argv[1:],
            cwd=folder,
            env={
                **os.environ,
                "INSIDE": "1",
                "XDG_CACHE_HOME": folder,
                "XDG_STATE_HOME": folder,
                "GRIDVAULT_BIN": BIN,
                "GRIDVAULT_CONFIG": folder + "/grid/client.toml",
            },
        ).returncode
        time.sleep(0.5)
    sys.exit({10: 0, 11: 1}.get(code, 2))

silent = set()


def serve_names(address):
    """Every name is 127.0.0.1."""
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    server.bind((address, 53))
    while True:
        query, asker = server.recvfrom(512)
        if address not in silent:
            end = query.index(0, 12) + 5
            is_v4 = query[end - 4 : end - 2] == b"\0\1"
            answer = (
                b"\xc0\x0c" + struct.pack(">HHIH4B", 1, 1, 3600, 4, 127, 0, 0, 1)
            ) * is_v4
            server.sendto(
                query[:2]
                + struct.pack(">5H", 0x8180, 1, is_v4, 0, 0)
                + query[12:end]
                + answer,
                asker,
            )


def start(name, line):
    return sp.Popen(
        line.split(),
        stdin=sp.DEVNULL,
        stdout=sp.DEVNULL,
        stderr=open(name + ".log", "a"),
    )


def ask(line, limit=LIMIT_S + 30):
    began = time.time()
    done = sp.run(
        ["timeout", "-s", "KILL", str(limit), BIN] + line.split(),
        capture_output=True,
        text=True,
        stdin=sp.DEVNULL,
    )
    print(f"{line}: exit {done.returncode} after {time.time() - began:.0f} s")
    print(
        "".join(
            f"    {it[:200]}\n"
            for it in (
                done.stdout.strip().splitlines()[:3]
                + done.stderr.strip().splitlines()[-1:]
            )
        ),
        end="",
    )
    return done.returncode == 0


def main():
    open("resolv.conf", "w").write("nameserver 127.0.0.2\nnameserver 127.0.0.3\n")
    sp.run(
        "ip link set lo up && mount -t tmpfs none /run && mount --bind resolv.conf /etc/resolv.conf",
        shell=True,
        check=True,
    )
    for address in "127.0.0.2", "127.0.0.3":
        threading.Thread(target=serve_names, args=[address], daemon=True).start()
    gateways = ",".join(f"n{n}.grid.test:{8100 + n}" for n in range(1, 5))
    sp.run(
        f"{BIN} authority create grid --gateway={gateways} && {BIN} authority issue grid all --out credentials",
        shell=True,
        check=True,
        capture_output=True,
    )
    registry = "--folder registry"
    if "--etcd" in sys.argv:
        registry = "--etcd c1.grid.test:2379"
        start(
            "etcd",
            "etcd --data-dir etcd --client-cert-auth --listen-client-urls https://127.0.0.1:2379 --advertise-client-urls "
            "https://127.0.0.1:2379 --trusted-ca-file credentials/authority.pem --cert-file credentials/certificate.pem "
            "--key-file credentials/key.pem",
        )
    line = (
        f"{BIN} coordinator run --credentials credentials {registry} --form-at {NODES}"
    )
    coordinator = start("c1", line)
    for n in range(1, NODES + 1):
        sp.run(
            [BIN, "disk", "init", "--force", f"n{n}"], check=True, capture_output=True
        )
        start(
            f"n{n}",
            f"{BIN} node run --name n{n} --host n{n} --credentials credentials --disk n{n} --threads 1 --capacity 1GiB "
            f"--coordinator c1.grid.test:7410 --peer-listen 127.0.0.1:{8000 + n} --peer-advertise n{n}.grid.test:{8000 + n} "
            f"--gateway-listen 127.0.0.1:{8100 + n} --gateway-advertise n{n}.grid.test:{8100 + n}",
        )
    sp.run(
        f"{BIN} coordinator form --credentials credentials --out grid/client.toml",
        shell=True,
        check=True,
    )
    for name in "old", "new":
        open(name, "wb").write(os.urandom(20 << 20))
    assert ask("status --wait 90s") and ask("put old old") and ask("get old before")
    if "--control" not in sys.argv:
        silent.add("127.0.0.2")
    began = time.time()
    socket.getaddrinfo("n1.grid.test", 1)
    print(f"a lookup now succeeds after {time.time() - began:.1f} s")
    if "--restart" in sys.argv:
        coordinator.kill(), coordinator.wait(), start("c1", line)
    time.sleep(IDLE_S)
    # Every link to a node must be opened anew, by its name.
    ended = sp.check_output(["ss", "-tnHK", f"dport > 8000 and dport <= {8000 + NODES}"])
    assert len(ended.splitlines()) > NODES, "this kernel cannot end sockets"
    ask(f"status --timeout {LIMIT_S}s")
    restored = (
        ask(f"get old after --timeout {LIMIT_S}s")
        and open("old", "rb").read() == open("after", "rb").read()
    )
    stored = ask(f"put new new --timeout {LIMIT_S}s")
    print(
        "".join(
            f"    c1: {it[:220]}\n" for it in open("c1.log").read().splitlines()[-3:]
        ),
        end="",
    )
    print(
        f"with all {NODES} nodes up, {2 - restored - stored} of 2 commands failed (a restore and a backup)"
    )
    return 10 if restored and stored else 11


try:
    os._exit(main())
except Exception:
    traceback.print_exc()
    os._exit(2)
