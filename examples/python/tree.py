"""Gridvault's block API from Python, with stock gRPC. docs/api.md explains each step.

    python -m grpc_tools.protoc -I crates/grpc/proto --python_out=. --grpc_python_out=. gridvault.proto
    export GRIDVAULT_CONFIG=client.toml PYTHONPATH=.
    python examples/python/tree.py put KEY < file
    python examples/python/tree.py get KEY > file
    python examples/python/tree.py rm KEY

Its trees are those of docs/streams.md, so `gridvault get` reads them too. To stay short, it cuts at fixed offsets,
makes one call at a time, and builds on the likeliest base alone, all of whose pointer blocks it keeps in memory.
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
MAX_ADDRESSES = 4096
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
        self.calls = 0
        hello = self.call("Hello", api.HelloRequest())
        self.salt, self.placement = hello.salt, hello.placement

    def call(self, method, request):
        """Makes a call, with retries. Every call is idempotent, and any gateway can answer it."""
        give_up = time.monotonic() + TIMEOUT_SECONDS
        while True:
            gateways = self.gateways
            try:
                reply, call = getattr(gateways[0], method).with_call(request, timeout=20)
                self.calls += int(dict(call.initial_metadata()).get("gridvault-calls", 0))
                return reply
            except grpc.RpcError as error:
                if error.code().name in FINAL or time.monotonic() > give_up:
                    raise
            self.gateways = gateways[1:] + gateways[:1]
            time.sleep(0.2)

    def read(self, salt, addresses):
        """Yields these blocks, in order, each checked against its address."""
        while addresses:
            blocks = self.call("Read", api.ReadRequest(addresses=addresses[:MAX_ADDRESSES])).blocks
            for address, block in zip(addresses, blocks):
                data = decompress(block.compressed)
                if hash_in(address_of(salt, data, block.children)) != hash_in(address):
                    raise ValueError(f"block {address.hex()} came back wrong")
                yield api.Block(children=block.children, data=data)
            addresses = addresses[len(blocks) :]

    def leaves(self, salt, addresses):
        """Yields the data of the leaves under these blocks, in order."""
        for block in self.read(salt, addresses):
            children = [child.address for child in block.children]
            yield from self.leaves(salt, children) if children else [block.data]

    def write_root(self, **change):
        """Writes a root. Every retry has the same id and epoch, so the change is made only once."""
        epoch = self.call("Hello", api.HelloRequest()).epoch
        return self.call("WriteRoot", api.WriteRootRequest(id=os.urandom(16), epoch=epoch, **change)).root


def address_of(salt, data, children):
    key = b"gridvault v2" + salt + struct.pack("<I", len(children))
    described = (child.address + struct.pack("<BQ", child.height, child.subtree_bytes) for child in children)
    return blake3.blake3(data + b"".join(described), key=key).digest()


def hash_in(address):
    """The first two bytes are the home, which is the writer's choice."""
    return address[2:]


def compress(data):
    zipped = zstandard.compress(data, 1)
    codec, payload = (api.CODEC_ZSTD, zipped) if len(zipped) < len(data) else (api.CODEC_RAW, data)
    return api.Compressed(codec=codec, data_bytes=len(data), payload=payload)


def decompress(compressed):
    if compressed.codec == api.CODEC_RAW:
        return compressed.payload
    # Early releases stored blocks with several frames, or with any window.
    zstd = zstandard.ZstdDecompressor(max_window_size=1 << 31)
    return zstd.stream_reader(compressed.payload, read_across_frames=True).read(min(compressed.data_bytes, 1 << 20))


class Base:
    """An earlier backup, whose blocks a new one takes over without asking the grid about each."""

    def __init__(self, grid, key):
        self.grid = grid
        # The receipt for the top, if there is one. While it is renewed, it keeps the whole tree.
        self.receipts = []
        # By hash, for each block under the top: its address, and the pointer blocks that lead from the top to it.
        self.blocks = {}
        for root in grid.call("Bases", api.BasesRequest(key=key)).roots[:1]:
            answers = grid.call("Query", api.QueryRequest(addresses=[root.address])).answers
            self.receipts = [answer.receipt for answer in answers if answer.HasField("receipt")]
            try:
                self.read_pointers({root.address: ()})
            except grpc.RpcError as error:
                print("going on without all of the base:", error.details(), file=sys.stderr)

    def read_pointers(self, paths):
        """Takes the path to each pointer block of one level, and goes on with the level below."""
        below = {}
        for path, block in zip(paths.values(), self.grid.read(self.grid.salt, list(paths))):
            path += (block,)
            for child in block.children:
                self.blocks.setdefault(hash_in(child.address), (child.address, path))
                if child.height > 0:
                    below[child.address] = path
        if below:
            self.read_pointers(below)

    def derive(self, addresses):
        """Returns receipts by address, for those of the blocks that the base has and for their neighbours."""
        derived = {}
        for address in addresses:
            if address in derived or hash_in(address) not in self.blocks or not self.receipts:
                continue
            top, (_, path) = self.receipts[0], self.blocks[hash_in(address)]
            reply = self.grid.call("Derive", api.DeriveRequest(receipt=top, blocks=path))
            if reply.declined:
                break
            for number, child in enumerate(child for block in path for child in block.children):
                shape = {"address": child.address, "height": child.height, "subtree_bytes": child.subtree_bytes}
                mac = reply.macs[16 * number : 16 * (number + 1)]
                derived[child.address] = api.Receipt(domain=top.domain, epoch=top.epoch, mac=mac, **shape)
        return derived


class Backup:
    """A tree that is being built. It keeps, and renews, the receipts of the blocks that have no parent yet."""

    def __init__(self, grid, key):
        self.grid, self.key, self.lock = grid, key, threading.Lock()
        self.base, self.orphans = Base(grid, key), []
        threading.Thread(target=self.keep_receipts, daemon=True).start()

    def keep_receipts(self):
        """Renews receipts on its own thread, since the input may be idle for longer than a receipt is valid."""
        while True:
            time.sleep(0.5)
            with self.lock:
                for receipts in filter(None, [self.orphans, self.base.receipts]):
                    oldest = min(receipt.epoch for receipt in receipts)
                    if self.grid.call("Postpone", api.PostponeRequest(oldest=oldest)).epoch > oldest:
                        receipts[:] = self.grid.call("Renew", api.RenewRequest(receipts=receipts)).receipts

    def place(self, addresses):
        """Chooses homes. The base's blocks stay where they are, and the others may go to one home, as a bundle."""
        new = [address for address in addresses if hash_in(address) not in self.base.blocks]
        # Another client with the same bundle chooses the same home, and so finds the bundle there.
        home = min(new, key=hash_in)[:2] if new and self.grid.placement == api.PLACEMENT_GROUPED else None
        return [
            (home or address[:2]) + hash_in(address) if address in new else self.base.blocks[hash_in(address)][0]
            for address in addresses
        ]

    def store(self, blocks):
        """Takes (data, the children's receipts) for each block, and returns a receipt for each."""
        addresses = self.place([address_of(self.grid.salt, data, children) for data, children in blocks])
        receipts = self.base.derive(addresses)
        if unknown := [address for address in addresses if address not in receipts]:
            answers = self.grid.call("Query", api.QueryRequest(addresses=unknown)).answers
            receipts |= {answer.receipt.address: answer.receipt for answer in answers if answer.HasField("receipt")}
        missing = [
            api.NewBlock(address=address, children=children, compressed=compress(data))
            for address, (data, children) in zip(addresses, blocks)
            if address not in receipts
        ]
        if missing:
            written = self.grid.call("Write", api.WriteRequest(blocks=missing)).receipts
            receipts |= {receipt.address: receipt for receipt in written}
        return [receipts[address] for address in addresses]

    def add(self, leaves):
        with self.lock:
            for receipt in self.store([(leaf, []) for leaf in leaves]):
                self.orphans.append(receipt)
                while len(self.orphans) >= CHILDREN and self.orphans[-CHILDREN].height == self.orphans[-1].height:
                    self.adopt(CHILDREN)

    def adopt(self, count):
        self.orphans[-count:] = self.store([(b"", self.orphans[-count:])])

    def retain(self):
        if not self.orphans:
            self.add([b""])
        with self.lock:
            if len(self.orphans) > 1:
                self.adopt(len(self.orphans))
            return self.grid.write_root(key=self.key, retain=api.Retention(receipt=self.orphans.pop()))


def get(grid, root):
    if root.facts.kind == api.KIND_DELETE_MARKER:
        sys.exit(f"{root.key} has been deleted")
    if root.facts.kind == api.KIND_DIRECTORY:
        sys.exit(f"{root.key} is a directory; `gridvault restore` restores it")
    # Under `python -u`, sys.stdout would drop whatever a short write leaves over.
    with open(sys.stdout.fileno(), "wb", closefd=False) as output:
        output.writelines(grid.leaves(root.salt, [root.address]))
    if root.facts.incomplete:
        sys.exit(f"{root.key} lacks something that its writer could not read")


def main(command, key):
    with open(os.environ["GRIDVAULT_CONFIG"], "rb") as file:
        grid = Grid(tomllib.load(file))
    if command == "put":
        backup = Backup(grid, key)
        while (data := sys.stdin.buffer.read(CHILDREN * LEAF_BYTES)) != b"":
            if data is None:
                sys.exit("the input is non-blocking, and has not ended")
            backup.add([data[at : at + LEAF_BYTES] for at in range(0, len(data), LEAF_BYTES)])
        print("version", backup.retain().version, "in", grid.calls, "calls to supernodes")
        return
    root = grid.call("LookUp", api.LookUpRequest(key=key))
    if command == "get":
        get(grid, root)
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
