"""A long, narrow and lossy link between this network namespace and a new one.

Its packets pass through two TUN devices and this program, so it needs no netem in the kernel. From either side, `OTHER_SIDE`
stands for the other side's 127.0.0.1.
"""

import collections
import contextlib
import fcntl
import multiprocessing
import os
import random
import select
import struct
import subprocess
import time
from collections.abc import Iterator

from .machine import run

OTHER_SIDE = {"near": "10.78.0.2", "far": "10.78.0.1"}
TUNSETIFF, TUN_WITHOUT_HEADERS = 0x400454CA, 0x1001


def carry(source: int, sink: int, bytes_per_second: float, delay: float, loss: float) -> None:
    """Carries one direction. Its queue holds a round trip's worth of packets, and drops what does not fit."""
    flying: collections.deque[tuple[float, bytes]] = collections.deque()
    free_at, dice = 0.0, random.Random(source)
    while True:
        if select.select([source], [], [], max(0, flying[0][0] - time.monotonic()) if flying else None)[0]:
            packet, now = os.read(source, 2048), time.monotonic()
            if free_at - now < 2 * delay:
                free_at = max(free_at, now) + len(packet) / bytes_per_second
                if dice.random() >= loss:
                    flying.append((free_at + delay, packet))
        while flying and flying[0][0] <= time.monotonic():
            os.write(sink, flying.popleft()[1])


@contextlib.contextmanager
def far_link(bytes_per_second: float, round_trip: float, loss: float) -> Iterator[list[str]]:
    """Yields the words that run a command on the far side."""
    devices = {side: os.open("/dev/net/tun", os.O_RDWR) for side in OTHER_SIDE}
    for side, device in devices.items():
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", side.encode(), TUN_WITHOUT_HEADERS))
    holder = ["unshare", "--net", "sh", "-c", "echo; read _"]
    with subprocess.Popen(holder, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as far:
        assert far.stdout and far.stdout.readline()
        over_there = ["nsenter", f"--net=/proc/{far.pid}/ns/net"]
        run("ip", "link", "set", "far", "netns", far.pid)
        for side, other, enter in [("near", "far", []), ("far", "near", over_there)]:
            script = f"""ip link set lo up; ip address add {OTHER_SIDE[other]}/24 dev {side}; ip link set {side} up
                echo 1 >/proc/sys/net/ipv4/conf/{side}/route_localnet
                nft 'table ip link {{ chain arriving {{ type nat hook prerouting priority 0; dnat to 127.0.0.1; }}; }}'"""
            run(*enter, "sh", "-ec", script)
        ends = list(devices.values())
        start = multiprocessing.get_context("fork").Process
        carriers = [start(target=carry, args=(*it, bytes_per_second, round_trip / 2, loss)) for it in (ends, ends[::-1])]
        try:
            for carrier in carriers:
                carrier.start()
            yield over_there
        finally:
            for carrier in carriers:
                carrier.kill()
