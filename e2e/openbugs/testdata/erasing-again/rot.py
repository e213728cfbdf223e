import struct
from ix import *


def record_pages(data):
    """For each leaf of the table of records, the place of a byte in its first record's value."""

    def elements(name):
        at = (name & 0xFFFFFFFF) * 4096
        kind, count = struct.unpack_from("<HH", data, at + 8)
        return kind, [at + 16 + 16 * i for i in range(count)]

    def walk(name):
        kind, es = elements(name)
        if kind == 2:
            _, pos, ks, vs = struct.unpack_from("<4I", data, es[0])
            yield es[0] + pos + ks + vs // 2
        else:
            for e in es:
                yield from walk(struct.unpack_from("<Q", data, e + 8)[0])

    tables = max((struct.unpack_from("<5Q", data, at + 32) for at in (0, 4096)), key=lambda header: header[4])[1]
    for e in elements(tables)[1]:
        _, pos, ks, _ = struct.unpack_from("<4I", data, e)
        if data[e + pos : e + pos + ks] == b"records2":
            return list(walk(struct.unpack_from("<Q", data, e + pos + ks)[0]))


def db(n):
    return n["dir"] + "/index/index.db"


def flip(n, *where):
    with open(db(n), "r+b") as f:
        data = f.read()
        places = record_pages(data)
        for w in where:
            at = places[int(len(places) * w)]
            f.seek(at)
            f.write(bytes([data[at] ^ 1]))


def answers(c, g, limit):
    began = now()
    while now() - began < limit:
        r, listed, _ = c.listing(g, "photos")
        if r.ok:
            break
        time.sleep(1)
    say(f"after {now() - began:.0f} s:", r.why)
    return listed
