"""In a bucket without versioning, with no condition and no fault, PUTs of a busy key get 503 while Completes write it too.
control: the PUTs go to another key."""

from small import *
import collections


def run():
    c = kr.Coop(5, gateways=4)
    c.mb("hot")
    T, worst = collections.Counter(), collections.Counter()

    def timed(kind, *a):
        t = time.time()
        T[kind, c.s3(*a).why] += 1
        worst[kind] = max(worst[kind], round(time.time() - t, 1))

    def put(i):
        timed("PUT", i % 4, "PUT", "/hot/other" if CONTROL else "/hot/k", kr.fresh(100))

    def complete(i):
        g, b = i % 4, kr.fresh(100)
        q = {"uploadId": must(c.s3(g, "POST", "/hot/k", query={"uploads": ""})).tag("UploadId")}
        must(c.s3(g, "PUT", "/hot/k", b, q | {"partNumber": 1}))
        timed(
            "Complete",
            g,
            "POST",
            "/hot/k",
            f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{kr.md5(b)}</ETag></Part></CompleteMultipartUpload>".encode(),
            q,
        )

    loads = kr.Load(int(os.environ.get("PUTS", 128)), put), kr.Load(int(os.environ.get("COMPLETES", 8)), complete)
    time.sleep(55)
    for l in loads:
        l.on = False
    for l in loads:
        l.stop()
    kr.say(dict(T), "slowest:", dict(worst))
    return all(why == "ok" for _, why in T)


main(run)
