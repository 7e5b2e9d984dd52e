"""Opens secrets, sealed versions and packed leaves for recover.py. docs/secrets.md has the formats."""

import base64
import hashlib
import hmac
import io
import pathlib
import re
import sys
import unicodedata

import blake3
import zstandard

CROCKFORD_TO_RFC = str.maketrans("0123456789ABCDEFGHJKMNPQRSTVWXYZOIL", "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567ABB")
RAW, ZSTD, DELTA = range(3)


def varint(source: io.BytesIO) -> int:
    number = shift = 0
    while (byte := source.read(1)[0]) >= 128:
        number, shift = number | (byte - 128) << shift, shift + 7
    return number | byte << shift


def to_varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + to_varint(number >> 7)


def decrypt(key: bytes, nonce_and_rest: bytes, associated: bytes, failure: str) -> bytes:
    # Imported here, so that plain backups can be recovered without it.
    from cryptography.exceptions import InvalidTag
    from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV

    try:
        return AESGCMSIV(key).decrypt(nonce_and_rest[:12], nonce_and_rest[12:], associated)
    except InvalidTag:
        sys.exit(failure)


def text_of(path: str) -> str:
    data = pathlib.Path(path).read_bytes()
    return data.decode("utf-16" if data[:2] in (b"\xff\xfe", b"\xfe\xff") else "utf-8-sig")


class Secret:
    def __init__(self, path: str, passphrase_path: str | None) -> None:
        symbols = re.sub(r"#[^\r\n]*|[\W_]", "", text_of(path).upper()).removeprefix("GRIDVAULTSECRET")
        if not re.fullmatch(r"[0-9A-TV-Z]{60}|[0-9A-TV-Z]{114}", symbols):
            sys.exit(f"{path} holds no secret, which has 60 letters and digits, or 114 with a passphrase")
        decoded = base64.b32decode(symbols.translate(CROCKFORD_TO_RFC) + "=" * (-len(symbols) % 8))
        if blake3.blake3(contents := decoded[:-3]).digest()[:3] != decoded[-3:]:
            sys.exit(f"some letter or digit of {path} has been mistyped")
        if contents[0] == 1:
            passphrase = text_of(passphrase_path or sys.exit(f"{path} needs --passphrase-file")).strip()
            password = unicodedata.normalize("NFC", passphrase).encode()
            key = hashlib.scrypt(password, salt=contents[1:17], n=2**17, r=8, p=1, maxmem=2**28, dklen=32)
            contents = decrypt(key, bytes(12) + contents[18:], b"", "the passphrase is wrong")
        self.material = contents[1:33]

    def key(self, purpose: str) -> bytes:
        return blake3.blake3(self.material, derive_key_context=f"gridvault secret 1 {purpose}").digest()

    def check_seal(self, key: str, salt: bytes, top: bytes, size: int, facts: dict, metadata: bytes) -> None:
        seal = facts.get("seal") or sys.exit("that backup is not sealed; to get it all the same, leave --secret out")
        if seal["secret"] != self.key("name")[:16]:
            sys.exit("that backup is sealed with another secret")
        kind = ["Stream", "Directory"].index(facts["kind"][0])
        completeness = ["Complete", "Incomplete"].index(facts["completeness"][0])
        has_files = [0] if facts["has_files"] is None else [1, facts["has_files"]]
        fields = [to_varint(len(key.encode())), key.encode(), salt, top, to_varint(size)]
        fields += [bytes([kind, completeness, *has_files]), to_varint(len(metadata)), metadata]
        if not hmac.compare_digest(blake3.blake3(b"".join(fields), key=self.key("roots")).digest(), seal["mac"]):
            sys.exit("the seal of that backup is broken")


def decompress(frame: bytes, size: int, prefix: bytes = b"") -> bytes:
    dictionary = zstandard.ZstdCompressionDict(prefix, dict_type=zstandard.DICT_TYPE_RAWCONTENT) if prefix else None
    return zstandard.ZstdDecompressor(dict_data=dictionary).stream_reader(frame).read(size)


def apply_delta(rest: io.BytesIO, size: int, bases: list[bytes]) -> bytes:
    copies = [[varint(rest) for _ in range(4)] for _ in range(varint(rest))]
    copied = [bases[base][offset : offset + length] for _, base, offset, length in copies]
    literals = io.BytesIO(decompress(rest.read(), size, b"".join(copied)))
    return b"".join(literals.read(copy[0]) + piece for copy, piece in zip(copies, copied, strict=True)) + literals.read()


def content_of(data: bytes, described_bases: bytes, bases: list[bytes], salt: bytes, secret: Secret | None) -> bytes:
    """Takes a packed leaf's data, its children as its address hashes them, and the content of each."""
    header, body = data[:6], data[6:]
    if secret:
        body = decrypt(secret.key("bodies"), body, header + described_bases, "a block is not sealed with this secret")
    elif header[1] & 1:
        sys.exit("that backup is sealed; name its secret's file with --secret")
    source = io.BytesIO(body)
    short_id, kind, size = source.read(16), varint(source), varint(source)
    content = source.read(varint(source))
    if kind != RAW:
        content = decompress(content, size) if kind == ZSTD else apply_delta(io.BytesIO(content), size, bases)
    id_key = secret.key("ids") if secret else b"gridvault v2" + salt + bytes(4)
    if blake3.blake3(content, key=id_key).digest()[2:18] != short_id:
        sys.exit("a block has other content than its id")
    return content
