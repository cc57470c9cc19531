"""Reads and rewrites a suspended job's copy, with fitting checksums. Has a small BLAKE3 and CBOR of its own."""

import functools
import glob
import json
import struct

IV = [
    0x6A09E667,
    0xBB67AE85,
    0x3C6EF372,
    0xA54FF53A,
    0x510E527F,
    0x9B05688C,
    0x1F83D9AB,
    0x5BE0CD19,
]
ROWS = [
    (0, 4, 8, 12),
    (1, 5, 9, 13),
    (2, 6, 10, 14),
    (3, 7, 11, 15),
    (0, 5, 10, 15),
    (1, 6, 11, 12),
    (2, 7, 8, 13),
    (3, 4, 9, 14),
]
M = 0xFFFFFFFF


def _compress(cv, m, counter, size, flags):
    v = cv + IV[:4] + [counter, 0, size, flags]
    for _ in range(7):
        for i, (a, b, c, d) in enumerate(ROWS):
            for x, r, s in ((m[2 * i], 16, 12), (m[2 * i + 1], 8, 7)):
                v[a] = (v[a] + v[b] + x) & M
                t = v[d] ^ v[a]
                v[d] = (t >> r | t << 32 - r) & M
                v[c] = (v[c] + v[d]) & M
                t = v[b] ^ v[c]
                v[b] = (t >> s | t << 32 - s) & M
        m = [m[i] for i in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
    return [v[i] ^ v[i + 8] for i in range(8)]


def _tree(data, at, root):
    if len(data) <= 1024:
        cv, blocks = IV, [data[i : i + 64] for i in range(0, len(data) or 1, 64)]
        for i, b in enumerate(blocks):
            cv = _compress(
                cv,
                struct.unpack("<16I", b.ljust(64, b"\0")),
                at,
                len(b),
                (i == 0) | (2 | root) * (i == len(blocks) - 1),
            )
        return cv
    n = 1 << ((len(data) - 1) // 1024).bit_length() - 1
    return _compress(
        IV, _tree(data[: n * 1024], at, 0) + _tree(data[n * 1024 :], at + n, 0), 0, 64, 4 | root
    )


@functools.cache
def blake3(data):
    return struct.pack("<8I", *_tree(data, 0, 8)).hex()


def decode(b, i=0):
    major, n, i = b[i] >> 5, b[i] & 31, i + 1
    size = 1 << n - 24 if n >= 24 else 0
    if major == 7:
        return (
            struct.unpack({2: ">e", 4: ">f", 8: ">d"}[size], b[i : i + size])[0]
            if size
            else {20: False, 21: True, 22: None}[n]
        ), i + size
    if size:
        n, i = int.from_bytes(b[i : i + size], "big"), i + size
    if major < 2:
        return (-1 - n if major else n), i
    if major < 4:
        return (b[i : i + n] if major == 2 else b[i : i + n].decode()), i + n
    items = []
    for _ in range(n * (major - 3)):
        it, i = decode(b, i)
        items.append(it)
    return (items if major == 4 else dict(zip(items[::2], items[1::2]))), i


def encode(it):
    def head(major, n):
        return (
            bytes([major << 5 | n]) if n < 24 else bytes([major << 5 | 27]) + n.to_bytes(8, "big")
        )

    if it is None or isinstance(it, bool):
        return {False: b"\xf4", True: b"\xf5", None: b"\xf6"}[it]
    if isinstance(it, int):
        return head(0, it) if it >= 0 else head(1, -1 - it)
    if isinstance(it, float):
        return b"\xfb" + struct.pack(">d", it)
    if isinstance(it, bytes):
        return head(2, len(it)) + it
    if isinstance(it, str):
        return head(3, len(it.encode())) + it.encode()
    if isinstance(it, list):
        return head(4, len(it)) + b"".join(map(encode, it))
    return head(5, len(it)) + b"".join(encode(k) + encode(v) for k, v in it.items())


class Copy:
    def __init__(self, place):
        self.place, self.file = place, max(glob.glob(f"{place}/manifests/*"))
        self.manifest = json.loads(open(self.file, "rb").read()[:-66])

        def read(part):
            return b"".join(
                open(f"{place}/objects/{o['edition']}-{o['blake3']}", "rb").read()
                for o in self.manifest[part]
            )

        self.index, self.pages, rest = json.loads(read("index")), [], read("records")
        while rest:
            n = int.from_bytes(rest[:8], "little")
            self.pages.append(decode(rest[8 : 8 + n])[0])
            rest = rest[8 + n :]

    def all(self, sort):
        return [it for page in self.pages for it in page.get(sort, [])]

    def save(self):
        records = b"".join(len(it).to_bytes(8, "little") + it for it in map(encode, self.pages))
        for part, data in (("records", records), ("index", json.dumps(self.index).encode())):
            self.manifest[part] = []
            # Pieces that are alike are hashed only once.
            for piece in (data[at : at + 65536] for at in range(0, len(data), 65536)):
                o = {
                    "edition": self.manifest["edition"],
                    "blake3": blake3(piece),
                    "len": len(piece),
                }
                open(f"{self.place}/objects/{o['edition']}-{o['blake3']}", "wb").write(piece)
                self.manifest[part].append(o)
        text = json.dumps(self.manifest).encode()
        open(self.file, "wb").write(text + f"\n{blake3(text)}\n".encode())
