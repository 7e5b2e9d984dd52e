"""Gridvault's block API from Python, with stock gRPC. docs/api.md explains each step.

    python -m grpc_tools.protoc -I crates/grpc/proto --python_out=. --grpc_python_out=. gridvault.proto
    export GRIDVAULT_CONFIG=client.toml PYTHONPATH=.
    python examples/python/tree.py put KEY < file
    python examples/python/tree.py get KEY > file
    python examples/python/tree.py rm KEY

Its trees are those of docs/streams.md, so `gridvault get` reads them too. To stay short, it cuts at fixed offsets and
makes one call at a time.
"""

import os
import struct
import sys
import threading
import time
import tomllib

import blake3
import grpc
import zstandard

import gridvault_pb2 as api
from gridvault_pb2_grpc import BlocksStub

LEAF_BYTES = 64 << 10
CHILDREN = 32
TIMEOUT_SECONDS = 120
# Errors that a retry would only repeat. After any other code, the same request is sent again.
FINAL = {"INVALID_ARGUMENT", "OUT_OF_RANGE", "NOT_FOUND", "PERMISSION_DENIED", "FAILED_PRECONDITION", "ABORTED", "DATA_LOSS"}


class Grid:
    def __init__(self, config):
        # Every gateway has a certificate from the grid's own CA, with the same name, whatever its address.
        credentials = grpc.composite_channel_credentials(
            grpc.ssl_channel_credentials(config["authority"].encode()),
            grpc.access_token_call_credentials(config["token"]),
        )
        options = [("grpc.ssl_target_name_override", "gridvault"), ("grpc.max_receive_message_length", 64 << 20)]
        self.gateways = [BlocksStub(grpc.secure_channel(at, credentials, options)) for at in config["gateways"]]
        self.salt = self.call("Hello", api.HelloRequest()).salt

    def call(self, method, request):
        """Makes a call, with retries. Every call is idempotent, and any gateway can answer it."""
        give_up = time.monotonic() + TIMEOUT_SECONDS
        while True:
            gateways = self.gateways
            try:
                return getattr(gateways[0], method)(request, timeout=20)
            except grpc.RpcError as error:
                if error.code().name in FINAL or time.monotonic() > give_up:
                    raise
            self.gateways = gateways[1:] + gateways[:1]
            time.sleep(0.2)

    def store(self, blocks):
        """Takes (data, the children's receipts) for each block, and returns a receipt for each."""
        addresses = [address_of(self.salt, data, children) for data, children in blocks]
        answers = self.call("Query", api.QueryRequest(addresses=addresses)).answers
        missing = [
            api.NewBlock(address=address, children=children, compressed=compress(data))
            for address, (data, children), answer in zip(addresses, blocks, answers)
            if not answer.HasField("receipt")
        ]
        written = iter(self.write(missing) if missing else [])
        return [answer.receipt if answer.HasField("receipt") else next(written) for answer in answers]

    def write(self, blocks):
        """Waits for a turn first, so that a busy grid is not sent what it has no room for."""
        sizes = ((len(it.compressed.payload) + 96 * (1 + len(it.children)), it.compressed.data_bytes) for it in blocks)
        cost = sum(max(sent, decompressed // 4) for sent, decompressed in sizes)
        intent = api.AdmitRequest(stream=os.getpid(), addresses=[block.address for block in blocks], cost=cost)
        give_up = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < give_up and (turn := self.call("Admit", intent).turn) != api.AdmitReply.TURN_GRANTED:
            if turn == api.AdmitReply.TURN_QUEUED:
                give_up = time.monotonic() + TIMEOUT_SECONDS
        return self.call("Write", api.WriteRequest(blocks=blocks)).receipts

    def read(self, salt, addresses):
        """Yields the data of the leaves under these blocks, in order."""
        while addresses:
            blocks = self.call("Read", api.ReadRequest(addresses=addresses)).blocks
            for address, block in zip(addresses, blocks):
                data = decompress(block.compressed)
                if address_of(salt, data, block.children)[2:] != address[2:]:  # The home is not checked.
                    raise ValueError(f"block {address.hex()} came back wrong")
                yield from self.read(salt, [child.address for child in block.children]) if block.children else [data]
            addresses = addresses[len(blocks) :]

    def write_root(self, **change):
        """Writes a root. Every retry has the same id and epoch, so the change is made only once."""
        epoch = self.call("Hello", api.HelloRequest()).epoch
        return self.call("WriteRoot", api.WriteRootRequest(id=os.urandom(16), epoch=epoch, **change)).root


def address_of(salt, data, children):
    key = b"gridvault v2" + salt + struct.pack("<I", len(children))
    described = (child.address + struct.pack("<BQ", child.height, child.subtree_bytes) for child in children)
    return blake3.blake3(data + b"".join(described), key=key).digest()


def compress(data):
    zipped = zstandard.compress(data, 1)
    codec, payload = (api.CODEC_ZSTD, zipped) if len(zipped) < len(data) else (api.CODEC_RAW, data)
    return api.Compressed(codec=codec, data_bytes=len(data), payload=payload)


def decompress(compressed):
    if compressed.codec == api.CODEC_RAW:
        return compressed.payload
    return zstandard.ZstdDecompressor().stream_reader(compressed.payload).read(min(compressed.data_bytes, 1 << 20))


class Backup:
    """A tree that is being built. It keeps, and renews, the receipts of the blocks that have no parent yet."""

    def __init__(self, grid):
        self.grid, self.lock = grid, threading.Lock()
        self.orphans = []
        threading.Thread(target=self.keep_receipts, daemon=True).start()

    def keep_receipts(self):
        """Renews receipts on its own thread, since the input may be idle for longer than a receipt is valid."""
        while True:
            time.sleep(0.5)
            with self.lock:
                if self.orphans:
                    oldest = min(receipt.epoch for receipt in self.orphans)
                    if self.grid.call("Postpone", api.PostponeRequest(oldest=oldest)).epoch > oldest:
                        self.orphans[:] = self.grid.call("Renew", api.RenewRequest(receipts=self.orphans)).receipts

    def add(self, leaves):
        with self.lock:
            for receipt in self.grid.store([(leaf, []) for leaf in leaves]):
                self.orphans.append(receipt)
                while len(self.orphans) >= CHILDREN and self.orphans[-CHILDREN].height == self.orphans[-1].height:
                    self.adopt(CHILDREN)

    def adopt(self, count):
        self.orphans[-count:] = self.grid.store([(b"", self.orphans[-count:])])

    def retain(self, key):
        if not self.orphans:
            self.add([b""])
        with self.lock:
            if len(self.orphans) > 1:
                self.adopt(len(self.orphans))
            return self.grid.write_root(key=key, retain=api.Retention(receipt=self.orphans.pop()))


def main(command, key):
    with open(os.environ["GRIDVAULT_CONFIG"], "rb") as file:
        grid = Grid(tomllib.load(file))
    if command == "put":
        backup = Backup(grid)
        while data := sys.stdin.buffer.read(CHILDREN * LEAF_BYTES):
            backup.add([data[at : at + LEAF_BYTES] for at in range(0, len(data), LEAF_BYTES)])
        print("version", backup.retain(key).version)
        return
    root = grid.call("LookUp", api.LookUpRequest(key=key))
    if command == "get":
        sys.stdout.buffer.writelines(grid.read(root.salt, [root.address]))
    else:
        # Naming a version that we have seen spares any that is written meanwhile.
        grid.write_root(key=key, through=root.version)


if __name__ == "__main__":
    if len(sys.argv) != 3 or sys.argv[1] not in ("put", "get", "rm"):
        sys.exit(__doc__)
    try:
        main(*sys.argv[1:])
    except grpc.RpcError as error:
        sys.exit(f"{error.code().name}: {error.details()}")
