"""Mixed cooperatives, and requests that these scripts share."""

import threading, random, collections, json
from small import *
import ix
from kr import say, now, md5

OLD = os.environ.get("KEYROUTE_OLD")


def coop(homes, devices, old=lambda name: False, **k):
    def each(n):
        n["argv"][0] = OLD if old(n["name"]) else new
        return {}

    new = os.environ["KEYROUTE"]
    if old("h0") or old("g0"):
        os.environ["KEYROUTE"] = OLD  # 0.5 founds it
    c = ix.Members(homes, devices, each=each, **k)
    c.bin = os.environ["KEYROUTE"] = new
    return c


def restart(c, n, program=None):
    if n["p"]:
        c.term(n)
    n["argv"][0] = program or n["argv"][0]
    c.start(n)
    assert c.ready(n)


def D(c, g, path, q, text, m="PUT", h={}, **k):
    b = text.encode()
    return c.s3(g, m, path, b, q, {"content-md5": base64.b64encode(hashlib.md5(b).digest()).decode(), **h}, **k)


def setv(c, g, b, s, **k):
    return D(
        c,
        g,
        "/" + b,
        {"versioning": ""},
        f"<VersioningConfiguration><Status>{s}</Status></VersioningConfiguration>",
        **k,
    )


def upload(c, g, p, body, h=None):
    u = must(c.s3(g, "POST", p, query={"uploads": ""})).tag("UploadId")
    must(c.s3(g, "PUT", p, body, {"uploadId": u, "partNumber": 1}))
    x = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{md5(body)}</ETag></Part></CompleteMultipartUpload>".encode()
    return u, lambda g, path=p, **k: c.s3(g, "POST", path, x, {"uploadId": u}, h, **k)


def timed(label, f):
    t = now()
    r = f()
    say(f"{label}: {r.why} in {now() - t:.1f} s")
    return r
