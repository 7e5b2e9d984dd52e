"""Gets a backup out of a grid's disks with none of Gridvault's code. docs/format.md explains each step.

    python examples/python/recover.py ls DISK...                 # address, bytes, time and key of each root
    python examples/python/recover.py get ADDRESS DISK... [--secret FILE [--passphrase-file FILE]] > file

Give it the folders of all the disks that are left, with their nodes stopped. It changes nothing on them. It is the proof
that the document is complete, and is neither fast nor sparing of memory. It may list versions that have been deleted.
"""

import argparse
import collections
import contextlib
import errno
import functools
import io
import itertools
import os
import pathlib
import re
import struct
import sys
from collections.abc import Iterator

import blake3
import xxhash
import zstandard
from packed import Secret, content_of, varint

FORMAT_MD = pathlib.Path(__file__).parents[2] / "docs" / "format.md"
SLOTS = 12
# Parts of a payload's form.
ZSTD, PARITY_FOUR, STRIPED = 1, 4, 8
# How the metadata begins of untyped roots that are not simply a file.
DELETE_MARKER, INCOMPLETE, DIRECTORY = b"gvo\x01\x01", b"incomplete ", b"gridvault directory "


# Each layout is a function that reads a value from a stream.
LAYOUTS = {
    "n": varint,
    "signed": lambda source: (number := varint(source)) >> 1 ^ -(number & 1),
    "byte": lambda source: source.read(1)[0],
    "bool": lambda source: [False, True][source.read(1)[0]],
    "le32": lambda source: struct.unpack("<I", source.read(4))[0],
    "le64": lambda source: struct.unpack("<Q", source.read(8))[0],
    "bytes": lambda source: source.read(varint(source)),
    "text": lambda source: source.read(varint(source)).decode(),
}


def learn_layouts():
    text = FORMAT_MD.read_text().split("```text")[1].split("```")[0]
    words = collections.deque(re.findall(r"\w+|[][{}()?;|]", re.sub("#.*", "", text)))

    def took(word):
        return bool(words) and words[0] == word and words.popleft()

    def layout():
        if took("{"):
            fields = []
            while not took("}"):
                fields.append((words.popleft(), layout()))
            read = lambda source: {name: field(source) for name, field in fields}
        elif took("("):
            choices = []
            while not took(")"):
                choices.append((words.popleft(), (lambda _: None) if words[0] in "|)" else layout()))
                took("|")
            read = lambda source: ((choice := choices[varint(source)])[0], choice[1](source))
        elif took("["):
            item, count = layout(), took(";") and int(words.popleft())
            took("]")
            whole = bytes if item is LAYOUTS["byte"] else list
            read = lambda source: whole(item(source) for _ in range(count or varint(source)))
        else:
            name = words.popleft()
            read = LAYOUTS.get(name) or (lambda source: LAYOUTS[name](source))
        return (lambda source: read(source) if LAYOUTS["bool"](source) else None) if took("?") else read

    while words:
        name = words.popleft()
        LAYOUTS[name] = layout()
    without_stripe = LAYOUTS["Payload"]
    LAYOUTS["Payload"] = lambda source: (it := without_stripe(source)) | {"stripe": stripe_in(source, it["form"])}


def stripe_in(source: io.BytesIO, form: int) -> dict | None:
    if not form & STRIPED:
        return None
    word = LAYOUTS["le64"](source)
    return {"length": word % 2**19, "before": (word >> 19) % 2**19, "digest": word >> 38 << 38}


def decode(name, body):
    value = LAYOUTS[name](source := io.BytesIO(body))
    if source.read():
        sys.exit(f"a {name} is longer than {FORMAT_MD} says")
    return value


def frames(data, offset=0, salt=0):
    """Yields the body of each frame, and stops at the first frame that is torn or corrupt."""
    while offset + 16 <= len(data):
        length, checksum = struct.unpack_from("<QQ", data, offset)
        body = bytes(data[offset + 16 : offset + 16 + length])
        if len(body) < length or xxhash.xxh3_64_intdigest(body, length ^ salt) != checksum:
            return
        yield body
        offset += 16 + length


def salvage(path: pathlib.Path) -> bytes:
    """Reads a file, with zeros in the place of its bad sectors."""
    with open(path, "rb", buffering=0) as file:

        def read(offset: int, length: int) -> bytes:
            try:
                return os.pread(file.fileno(), length, offset).ljust(length, b"\0")
            except OSError as error:
                if error.errno != errno.EIO:
                    raise
                half = max(1, length // 1024) * 512
                return bytes(length) if length <= 512 else read(offset, half) + read(offset + half, length - half)

        return read(0, path.stat().st_size)


def salt_of(segment: pathlib.Path) -> int:
    number = re.search(r"\d+", segment.name)
    return int(number[0]) >> 32 if number else 0


def runs_of_frames(segment: pathlib.Path) -> Iterator[list[bytes]]:
    """Searches past damage. What it finds there may be a backup's data that only looks like frames."""
    data, offset = salvage(segment), 0
    # A frame's length is not zero, and fits into three bytes.
    while start := re.compile(rb"(?!\0{3})...\0{5}", re.DOTALL).search(data, offset):
        run = list(frames(data, start.start(), salt_of(segment)))
        yield run
        offset = start.start() + max(1, sum(16 + len(body) for body in run))


def container_writes(run: list[bytes]) -> Iterator[dict]:
    for body in run:
        # Only a false frame fails to decode.
        with contextlib.suppress(IndexError, KeyError, struct.error, SystemExit):
            match decode("Entry", body):
                case "Edit", ("Write", {"name": ("Chain", {"file": ("Container", _)})} as write) if write["offset"] < 2**29:
                    yield write


def container_name(container, slot):
    return f"container-{container['term']}-{container['number']}.{slot}"


def path_of(name):
    match name:
        case "Chain", {"prefix": prefix, "file": (kind, it)}:
            file = container_name(it["id"], it["slot"]) if kind == "Container" else kind.lower()
            return f"chains/p{bin(prefix)[3:]}/{file}" + (f"-{it}" if kind == "Run" else "")
        case kind, number:
            return {"Journal": f"journal/{number}", "Draft": f"drafts/{number}"}.get(kind, kind.lower())


class Disk:
    """A disk's folder, as it would be after replaying its journal (the write-ahead log)."""

    def __init__(self, folder):
        self.folder, self.edits = pathlib.Path(folder), collections.defaultdict(list)
        for segment in sorted(self.folder.glob("journal/[0-9]*"), key=lambda path: int(path.name)):
            group = []
            for kind, entry in (decode("Entry", body) for body in frames(salvage(segment), 0, salt_of(segment))):
                if kind == "Edit":
                    group.append(entry)
                elif kind == "End":
                    for change, edit in group:
                        path = path_of(edit["name"])
                        if change == "Synced":
                            self.edits.pop(path, None)
                        else:
                            self.edits[path].append(edit)
                    group.clear()
                elif kind == "Stop":
                    break
        copies = (next(frames(salvage(copy)), None) for copy in sorted(self.folder.glob("overflow/*")))
        for _, edit in next((decode("Overflow", body) for body in copies if body), []):
            self.edits[path_of(edit["name"])].append(edit)
        # Any segment may have fragments that no replay reaches. Each run of frames counts as an earlier file.
        runs = (run for segment in self.folder.glob("journal/*") for run in runs_of_frames(segment))
        for serial, run in enumerate(runs, 2**32):
            for write in container_writes(run):
                self.edits[f"{path_of(write['name']).replace('/container-', '/unread-')}-{serial}"].append(write)
        self.paths = {str(path.relative_to(self.folder)) for path in self.folder.glob("chains/*/*")} | set(self.edits)

    @functools.lru_cache(maxsize=256)
    def read(self, path):
        data = bytearray(salvage(self.folder / path) if (self.folder / path).exists() else b"")
        for edit in self.edits.get(path, []):
            start = edit.get("offset", edit.get("length"))
            data.extend(bytes(max(0, start - len(data))))
            data[start : start + len(edit["bytes"]) if "bytes" in edit else None] = edit.get("bytes", b"")
        return data

    def decode(self, path: str, *layouts: str) -> list:
        """The last of the layouts is that of all further frames."""
        return [decode(layouts[min(at, len(layouts) - 1)], body) for at, body in enumerate(frames(self.read(path)))]


def rows(run, pages):
    for page in pages:
        source = io.BytesIO(next(frames(run, page["start"]), b""))
        while address := source.read(32):
            yield address, source.read(varint(source))


def location_in(entry):
    word, digest = struct.unpack_from("<QQ", entry)
    flags, source = (entry[17], io.BytesIO(entry[18:])) if entry[16] == 0 else (0, io.BytesIO(entry[16:]))
    stripe = stripe_in(source, flags)
    container = {"term": varint(source), "number": varint(source)}
    narrow = word >> 6 & 2**18 - 1, word >> 24 & 2**17 - 1, word >> 41
    data_bytes, compressed_bytes, offset = [varint(source) for _ in range(3)] if word & 8 else narrow
    form = flags | (ZSTD if word & 2 else 0)
    payload = {"form": form, "data_bytes": data_bytes, "compressed_bytes": compressed_bytes, "digest": digest}
    return {"container": container, "offset": offset, "payload": payload | {"stripe": stripe}}


def decompress(compressed, data_bytes):
    """Early releases stored blocks with several frames, or with any window."""
    zstd = zstandard.ZstdDecompressor(max_window_size=1 << 31)
    return zstd.stream_reader(compressed, read_across_frames=True).read(data_bytes)


def data_columns(payload: dict) -> int:
    return 8 if payload["form"] & PARITY_FOUR else 9


def column_bytes(payload):
    return -(-payload["compressed_bytes"] // data_columns(payload))


def times(a, b):
    """Multiplies in GF(2^8)."""
    return 0 if b == 0 else (a if b & 1 else 0) ^ times(a << 1 ^ (0x11D if a & 128 else 0), b >> 1)


TIMES = [bytes(times(a, b) for b in range(256)) for a in range(256)]


def solve(columns):
    """Reed-Solomon decoding: recovers the data columns from any as many columns, by Gaussian elimination."""
    needed = len(columns)
    # Each row of the matrix is a column's coefficients, followed by that column's bytes.
    weight = lambda slot, j: int(slot == j) if slot < needed else TIMES[slot ^ j].index(1)
    matrix = [bytes(weight(slot, j) for j in range(needed)) + column for slot, column in columns.items()]
    for j in range(needed):
        pivot = matrix.pop(next(at for at in range(j, needed) if matrix[at][j]))
        pivot = pivot.translate(TIMES[TIMES[pivot[j]].index(1)])
        less = lambda row: (int.from_bytes(row) ^ int.from_bytes(pivot.translate(TIMES[row[j]]))).to_bytes(len(row))
        matrix = [less(row) if row[j] else row for row in matrix]
        matrix.insert(j, pivot)
    return b"".join(row[needed:] for row in matrix)


def contents(good: dict[int, bytes], unverified: dict[int, bytes], needed: int, width: int) -> Iterator[bytes]:
    """Yields guesses at what the columns were cut from. A stripe's block needs only its own part to be right."""
    yield b"".join((unverified | good).get(slot, bytes(width)) for slot in range(needed))
    for others in itertools.combinations(unverified.keys() - good.keys(), needed - len(good)):
        yield solve(good | {slot: unverified[slot] for slot in others})


Root = collections.namedtuple("Root", "key time_ms address bytes salt kind is_complete")


def kind_and_completeness(root: dict) -> tuple[str, bool]:
    """Takes a root, or what a request retains. An untyped one has marks in place of facts."""
    if facts := root.get("facts"):
        return facts["kind"][0], facts["completeness"][0] == "Complete"
    if root["metadata"].startswith(DELETE_MARKER):
        return "DeleteMarker", True
    is_directory = root["metadata"].removeprefix(INCOMPLETE).startswith(DIRECTORY)
    return "Directory" if is_directory else "Stream", not root["metadata"].startswith(INCOMPLETE)


class Grid:
    def __init__(self, folders):
        self.roots, self.children, self.locations = {}, {}, collections.defaultdict(list)
        self.containers = collections.defaultdict(list)
        kept = (old for it in folders for kind in ("rejoined", "set-aside") for old in pathlib.Path(it).glob(f"{kind}/*"))
        disks = list(map(Disk, [*folders, *kept]))
        if not any(disk.paths for disk in disks):
            sys.exit("none of these folders is a disk with data; name those that hold `identity` and `chains`")
        for disk in disks:
            if any(identity["format"] not in range(5, 14) for identity in disk.decode("identity", "Identity")):
                sys.exit(f"{disk.folder} is of another format")
            # Recovery needs neither file. They are decoded only to check that their documented layouts are right.
            numbered = {bytes([number]): ("byte", f"Map{it}", f"MapDelta{it}") for number, it in ((7, 7), (12, 12), (13, ""))}
            disk.decode("map", *numbered.get(bytes(next(frames(disk.read("map")), b"")), ("Map6", "MapDelta6")))
            disk.decode("generation", "Generation")
            for path in disk.paths:
                chain, _, file = path.rpartition("/")
                if file == "promise":
                    disk.decode(path, "Promise")
                elif file == "log":
                    self.gather_log(disk, chain, *disk.decode(path, "Base", "Manifest"))
                else:
                    # An earlier file of a container may have fragments that the present one lacks.
                    file = re.sub(r"^unread-(.*)-\d+$", r"container-\1", file)
                    self.containers[file].append((disk, path))

    def gather_log(self, disk, chain, base=None, *manifests):
        for run in base["runs"] if base else []:
            self.gather_run(disk.read(f"{chain}/run-{run['id']}"), run["directory_offset"])
        for record in (record for manifest in manifests for record in manifest["records"]):
            match record:
                case "Root", {"effects": effects}:
                    for root in (root for effect, root in effects if effect == "Put"):
                        self.note_root(root, *(root[field] for field in Root._fields[:-2]))
                case "Root11" | "Root10" | "UntypedRoot", {"request": {"key": key, "retain": {"receipt": top} as kept}, "stamp": stamp}:
                    dated = kept.get("facts", {}).get("origin") or stamp
                    self.note_root(kept, key, dated["time_ms"], top["address"], top["subtree"]["bytes"], stamp["salt"])
                case "Block" | "Healed", {"address": address, "location": location} as block:
                    self.note(address, location)
                    if "shape" in block:
                        self.children[address] = block["shape"]["children"] or []
                case "Rewrite", {"into": into, "copies": copies}:
                    offset = 0
                    for copy in copies:
                        self.note(copy["address"], {**copy["location"], "container": into, "offset": offset})
                        offset += column_bytes(copy["location"]["payload"]) + 4
                case "Moved", moves:
                    for move in moves:
                        self.note(move["address"], move["to"])

    def gather_run(self, run, directory_offset):
        if not (body := next(frames(run, directory_offset), None)):
            return
        directory = decode("Directory", body)
        for address, entry in rows(run, directory["entries"]):
            if entry:
                self.note(address, location_in(entry))
        for address, children in rows(run, directory["children"]):
            self.children[address] = decode("Children", children)
        for page in directory["tables"]:
            body = next(frames(run, page["start"]), b"\0")
            root_rows = (row for table, row in decode("TablePage", body) if table == "Root")
            for root in (row for kind, row in root_rows if kind in ("Live", "Live11", "Live10", "UntypedLive")):
                self.note_root(root, *(root[field] for field in Root._fields[:-2]))

    def note_root(self, described, *fields):
        if "facts" in described and described["facts"]["completeness"][0] == "Unfinished":
            return
        if (root := Root(*fields, *kind_and_completeness(described))).kind != "DeleteMarker":
            self.roots[root] = described

    def note(self, address, location):
        if location not in self.locations[address]:
            self.locations[address].append(location)

    def data_of(self, address, payload):
        """Takes fragments from every place where a payload has lain, since an old disk may have missed a rewrite."""
        stripe = payload["stripe"] or {"length": column_bytes(payload) + 4, "before": 0, "digest": payload["digest"]}
        columns, width, needed = {}, stripe["length"] - 4, data_columns(payload)
        unverified = {}
        seed = stripe["digest"] + (SLOTS if payload["form"] & PARITY_FOUR else 0)
        places = [location for location in self.locations[address] if location["payload"] == payload]
        for location, slot in itertools.product(places, range(SLOTS)):
            # Other supernodes have containers of the same name, but their fragments will fail the checksum.
            for disk, path in self.containers[container_name(location["container"], slot)]:
                fragment = bytes(disk.read(path)[location["offset"] : location["offset"] + width + 4])
                checksum = xxhash.xxh3_64_intdigest(fragment[:width], (seed + slot) % 2**64) % 2**32
                if fragment[width:] == struct.pack("<I", checksum) and len(columns) < needed:
                    columns[slot] = fragment[:width]
                elif payload["stripe"] and len(fragment) > width and any(fragment):
                    unverified[slot] = fragment[:width]
        start = stripe["before"] * needed
        for content in contents(columns, unverified, needed, width):
            compressed = content[start : start + payload["compressed_bytes"]]
            if xxhash.xxh3_64_intdigest(compressed) == payload["digest"]:
                return decompress(compressed, payload["data_bytes"]) if payload["form"] & ZSTD else compressed

    def leaves(self, address, salt, secret):
        children = self.children.get(address, [])
        plain, packed = (kind + salt + struct.pack("<I", len(children)) for kind in (b"gridvault v2", b"gridvault p1"))
        describe = lambda address, subtree: address + struct.pack("<BQ", subtree["height"], subtree["bytes"])
        described = b"".join(describe(**child) for child in children)
        has_hash = lambda data, key: blake3.blake3(data + described, key=key).digest()[2:] == address[2:]
        is_right = lambda data: data is not None and (has_hash(data, plain) or has_hash(data, packed))
        copies = (self.data_of(address, location["payload"]) for location in self.locations[address])
        # A block without data needs no fragments.
        data = b"" if is_right(b"") else next(filter(is_right, copies), None)
        if data is None:
            sys.exit(f"too little is left of block {address.hex()}")
        if has_hash(data, packed):
            bases = [self.base(child["address"], salt, secret) for child in children]
            yield content_of(data, described, bases, salt, secret)
        elif not children:
            yield data
        else:
            # A child without bytes is a list, which no reader needs.
            for child in (child for child in children if child["subtree"]["bytes"]):
                yield from self.leaves(child["address"], salt, secret)

    @functools.lru_cache(maxsize=64)
    def base(self, address: bytes, salt: bytes, secret: Secret | None) -> bytes:
        return b"".join(self.leaves(address, salt, secret))


def main():
    learn_layouts()
    parser = argparse.ArgumentParser(add_help=False)
    parser.add_argument("--secret")
    parser.add_argument("--passphrase-file")
    options, words = parser.parse_known_args()
    match words:
        case "ls", *folders:
            for root in sorted(Grid(folders).roots):
                print(root.address.hex(), root.bytes, root.time_ms, root.key)
        case "get", top, *folders:
            grid = Grid(folders)
            roots = [root for root in grid.roots if root.address.hex() == top]
            if not roots:
                sys.exit("no root has that address")
            root, described = roots[0], grid.roots[roots[0]]
            if secret := options.secret and Secret(options.secret, options.passphrase_file):
                facts = described.get("facts", {})
                secret.check_seal(root.key, root.salt, root.address, root.bytes, facts, described["metadata"])
            # Under `python -u`, sys.stdout would drop whatever a short write leaves over.
            with open(sys.stdout.fileno(), "wb", closefd=False) as output:
                output.writelines(grid.leaves(root.address, root.salt, secret))
            if any(root.kind == "Directory" for root in roots):
                print("that is a directory's stream; docs/directories.md says where its files lie", file=sys.stderr)
            if not any(root.is_complete for root in roots):
                sys.exit("that backup lacks something that its writer could not read")
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
