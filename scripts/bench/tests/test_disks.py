"""The emulated hard disk charges each call that can reach a file, or names it."""

import os
import platform
import subprocess
import sys
import tempfile
import textwrap
import unittest
from pathlib import Path

from measuring.night.disks import HardDisks, total

PRELUDE = """
import ctypes, mmap, os, resource, signal, socket, threading, time
libc = ctypes.CDLL(None)
def create(name="file", flags=0):
    return os.open(name, os.O_RDWR | os.O_CREAT | flags)
def sync_folder():
    os.fsync(os.open(".", os.O_RDONLY))
"""
MIB = 1 << 20


@unittest.skipUnless(platform.machine() == "x86_64", "the emulation needs x86-64")
class Calls(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.top = Path(cls.enterClassContext(tempfile.TemporaryDirectory())).resolve()
        cls.disks = HardDisks(cls.top / "arms", cls.top / "data")

    def perform(self, code, as_node=False):
        """Runs it on a new disk, which has a file `old` of 4 MiB. Returns the seeks of reads, writes and commits."""
        for path in [*self.disks.arms().values(), self.disks.folder / "uncharged"]:
            path.unlink(missing_ok=True)
        (self.top / "data/node").mkdir(parents=True, exist_ok=True)
        disk = Path(tempfile.mkdtemp(dir=self.top / "data/node"))
        (disk / "old").write_bytes(bytes(4 * MIB))
        begin = "" if as_node else "libc.catch_calls()\n"
        (self.top / "node").write_text(f"{PRELUDE}os.chdir('{disk}')\n{begin}{textwrap.dedent(code)}")
        command = [sys.executable, "node", "run" if as_node else "test"]
        env = os.environ | self.disks.env | {"PYTHONDONTWRITEBYTECODE": "1"}
        subprocess.run(command, cwd=self.top, env=env, check=True, timeout=300)
        self.costs = self.disks.costs()
        return tuple(total(self.costs, "seeks", way) for way in ("read", "write", "commit"))

    def test_the_rules_of_the_drive(self):
        subprocess.run(["cc", "-o", self.top / "drive", Path(__file__).with_name("drive.c")], check=True)
        subprocess.run(self.top / "drive", check=True)

    def test_every_way_to_write_is_charged(self):
        for way in [
            "os.write(f, data)",
            "os.pwrite(f, data, 0)",
            "os.writev(f, [data])",
            "os.pwritev(f, [data], 0)",
            "os.write(os.dup(f), data)",
            "libc.syscall(18, f, data, len(data), ctypes.c_long(0))",
            "os.write(os.open(f'/proc/self/fd/{f}', os.O_WRONLY | os.O_APPEND), data)",
            "t = threading.Thread(target=os.write, args=(f, data)); t.start(); t.join()",
            "signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals()); os.write(f, data)",
            "os.write(f, data); os.close(f); os.rename('file', 'moved'); f = create('moved')",
        ]:
            with self.subTest(way):
                self.assertEqual(self.perform(f"f, data = create(), bytes({MIB})\n{way}\nos.fdatasync(f)"), (0, 1, 1))
                self.assertEqual((total(self.costs, "bytes", "write"), self.disks.uncharged()), (MIB, []))

    def test_every_way_to_sync_is_charged(self):
        for way, seeks in {
            "os.write(create('old'), b'x')": (0, 0, 0),
            "os.write(f := create('old'), b'x'); os.fdatasync(f)": (0, 1, 0),
            "os.write(f := create('old'), b'x'); os.fsync(f)": (0, 1, 1),
            "os.write(f := create('old', os.O_APPEND), b'x'); os.fdatasync(f)": (0, 1, 1),
            "os.write(f := create('old', os.O_TRUNC), b'x'); os.fdatasync(f)": (0, 1, 1),
            "os.write(create('old', os.O_DSYNC), b'x')": (0, 1, 0),
            "os.write(create('old', os.O_SYNC), b'x')": (0, 1, 1),
            "os.pwritev(create('old'), [b'x'], 0, os.RWF_DSYNC)": (0, 1, 0),
            "os.write(f := create('old'), b'x'); libc.syncfs(f)": (0, 1, 0),
            "os.write(f := create('old'), b'x'); libc.sync_file_range(f, 0, 0, 7)": (0, 1, 0),
            "os.write(f := create('old'), b'x'); os.posix_fadvise(f, 0, 0, os.POSIX_FADV_DONTNEED)": (0, 1, 0),
            "os.posix_fallocate(f := create(), 0, 9); os.fsync(f); os.write(f, b'x'); os.fdatasync(f)": (0, 1, 2),
            "os.write(f := create(), b'x'); os.close(f); os.unlink('file'); libc.syncfs(create('old'))": (0, 1, 1),
        }.items():
            with self.subTest(way):
                self.assertEqual((self.perform(way), self.disks.uncharged()), (seeks, []))

    def test_every_way_to_read_is_charged_each_time(self):
        for way in ["os.read(f, 9)", "os.pread(f, 9, 0)", "os.readv(f, [into])", "os.preadv(f, [into], 0)"]:
            with self.subTest(way):
                code = f"f, into = create('old'), bytearray(9)\nfor _ in range(3): os.lseek(f, 0, 0); {way}"
                self.assertEqual(self.perform(code), (3, 0, 0))
        self.assertEqual(self.perform("os.posix_fadvise(create('old'), 0, 0, os.POSIX_FADV_WILLNEED)"), (1, 0, 0))
        self.assertEqual(total(self.costs, "bytes"), 4 * MIB)

    def test_every_change_of_a_name_or_a_length_needs_a_commit(self):
        self.assertEqual(self.perform("create('old'); os.stat('old'); os.listdir(); sync_folder()"), (0, 0, 0))
        for way in [
            "create()",
            "os.mkdir('folder/')",
            "os.unlink('old')",
            "os.unlink('old', dir_fd=os.open('.', os.O_RDONLY))",
            "os.rename('old', 'new')",
            "os.link('old', 'new')",
            "os.ftruncate(create('old'), 1)",
            "os.posix_fallocate(create('old'), 0, 1 << 23)",
        ]:
            with self.subTest(way):
                self.assertEqual((self.perform(f"{way}\nsync_folder()"), self.disks.uncharged()), ((0, 0, 1), []))

    def test_a_call_without_a_rule_is_named(self):
        for way, call in {
            "mmap.mmap(create('old'), 9)": 9,
            "os.sendfile(os.pipe()[1], create('old'), 0, 9)": 40,
            "os.splice(create('old'), os.pipe()[1], 9)": 275,
            "os.copy_file_range(create('old'), create(), 9)": 326,
            "os.dup2(create('old'), 99)": 33,
            "os.truncate('old', 9)": 76,
            "libc.syscall(425, 0, None)  # io_uring_setup": 425,
            "libc.syscall(206, 0, None)  # io_setup": 206,
            "libc.syscall(999)": 999,
            "create('../../../elsewhere')": 257,
        }.items():
            with self.subTest(way):
                self.perform(way)
                self.assertEqual([line.split()[2] for line in self.disks.uncharged()], [str(call)])

    def test_sockets_are_left_alone_whatever_their_descriptors(self):
        self.perform("a, b = socket.socketpair(); os.write(os.dup2(a.fileno(), 3000), b'x'); assert b.recv(1) == b'x'")
        self.assertEqual((total(self.costs, "ns"), self.disks.uncharged()), (0, []))

    def test_threads_wait_for_one_arm(self):
        self.perform("""
            f, began = create("old"), time.monotonic()
            threads = [threading.Thread(target=os.pread, args=(f, 1, 0)) for _ in range(10)]
            [it.start() for it in threads], [it.join() for it in threads]
            assert time.monotonic() - began >= 0.08
        """)

    def test_a_node_commits_unasked(self):
        code = f"""
            create()
            import sys; sys.path[0] = "{Path(__file__).parents[1]}"
            from measuring.night.disks import ARM
            while not any(ARM.unpack(open(os.environ["HARD_DISKS"] + f"/node.{{os.getcwd().split('/')[-1]}}.arm", "rb").read())):
                time.sleep(0.05)
        """
        self.assertEqual(self.perform(code, as_node=True), (0, 0, 1))
