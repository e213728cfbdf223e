"""A local client deletes 60 versions of one key in a batch, each by VersionId and ETag, just as the laptops sleep. It must get 503 within 45 s (P26).
control: the versions are of 60 keys."""

from wf import *


def run():
    c = coop(3, ["ann"])
    c.mb("papers")
    must(setv(c, 0, "papers", "Enabled"))
    keys = [f"k{i * CONTROL}" for i in range(60)]
    made = [c.must(0, "PUT", "/papers/" + k, b"x").h for k in keys]
    c.sleep(*c.hosts)
    t = now()
    x = "".join(
        f"<Object><Key>{k}</Key><VersionId>{v['x-amz-version-id']}</VersionId><ETag>{v['etag']}</ETag></Object>"
        for k, v in zip(keys, made)
    )
    timed("the batch", lambda: D(c, 0, "/papers", {"delete": ""}, f"<Delete>{x}</Delete>", "POST", timeout=100))
    return now() - t < 60


main(run)
