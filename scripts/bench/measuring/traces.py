"""Traces: what some clients back up on successive nights, recorded so that it can be replayed any number of times.

A trace is a folder. Its streams are cut into pieces, and each distinct piece is kept once, in the file `pieces`. The
file `NIGHT/CLIENT` lists the pieces of one stream, as pairs of an offset and a length. So a month of a fleet fits on a
small disk. These cuts have nothing to do with Gridvault's: a stream is replayed byte for byte.
"""

import hashlib
import os
import subprocess
from array import array
from pathlib import Path

from .machine import MIB, ensure

SHORTEST_PIECE, LONGEST_PIECE = 1 << 10, 16 << 10
ZEROS = bytes(LONGEST_PIECE)


class Recorder:
    """Writes a new trace. Pieces begin at `marker`, so that they recur in a stream that has shifted.

    Several processes may each record with a copy of this. A piece that two of them meet is then kept twice.
    """

    def __init__(self, folder, marker=b"ustar"):
        folder.mkdir(parents=True)
        self.folder, self.marker, self.offsets = folder, marker, {}

    def record(self, night, client, *command, **how):
        """Records what the command prints."""
        extents = self.learn(*command, **how)
        (self.folder / str(night)).mkdir(exist_ok=True)
        (self.folder / str(night) / client).write_bytes(extents)

    def learn(self, *command, **how):
        """Keeps the pieces of what the command prints, and returns where they are."""
        extents = array("Q")
        source = subprocess.Popen([*map(str, command)], stdout=subprocess.PIPE, **how)
        with source, open(self.folder / "pieces", "ab", buffering=0) as pieces:
            for piece in self.cut(source.stdout):
                offset = self.keep(piece, pieces)
                if extents and extents[-2] + extents[-1] == offset and extents[-1] < MIB:
                    extents[-1] += len(piece)
                else:
                    extents.extend((offset, len(piece)))
        ensure(source.returncode == 0, f"{command[0]} ended with {source.returncode}")
        return extents

    def cut(self, stream):
        rest = b""
        while data := stream.read(4 * MIB):
            data, start = rest + data, 0
            while start + LONGEST_PIECE <= len(data):
                found = data.find(self.marker, start + SHORTEST_PIECE, start + LONGEST_PIECE)
                end = start + LONGEST_PIECE if found < 0 else found
                yield data[start:end]
                start = end
            rest = data[start:]
        yield rest

    def keep(self, piece, pieces):
        # Half of a disk is zeros, which are quicker to compare than to hash.
        name = "zeros" if piece == ZEROS else hashlib.sha256(piece).digest()
        if name not in self.offsets:
            ensure(pieces.write(piece) == len(piece), f"{self.folder} is full")
            self.offsets[name] = pieces.tell() - len(piece)
        return self.offsets[name]


class Trace:
    def __init__(self, folder):
        self.folder = Path(folder)
        ensure((self.folder / "pieces").is_file(), f"{folder} is not a trace")
        self.nights = sorted(int(path.name) for path in self.folder.iterdir() if path.is_dir())

    def clients(self, night):
        return sorted(path.name for path in (self.folder / str(night)).iterdir())

    def stream(self, night, client):
        """Yields the stream's bytes, some at a time."""
        extents = array("Q", (self.folder / str(night) / client).read_bytes())
        with open(self.folder / "pieces", "rb") as pieces:
            for offset, length in zip(extents[::2], extents[1::2]):
                yield os.pread(pieces.fileno(), length, offset)
