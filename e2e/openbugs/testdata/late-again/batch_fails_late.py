"""A long batch from another machine has begun its answer when the laptops sleep. Its client must see a failure."""

from far import *
import base64

f = Far()


def md(x):
    return {"content-md5": base64.b64encode(hashlib.md5(x).digest()).decode()}


x = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
until(lambda: f.s3("PUT", "/bucket", x, {"versioning": ""}, md(x)).ok)


def batch(a):
    i, o = a
    x = (
        "<Delete><Quiet>true</Quiet>"
        + f"<Object><Key>k{i}</Key></Object>" * (4 if "short" in sys.argv else 1000)
        + "</Delete>"
    ).encode()
    open(f"{WORK}/b{i}", "wb").write(x)
    t = time.time()
    rc, out = f.sh(
        f'curl -fsSi {o} --cacert $CERT --aws-sigv4 aws:amz:keyroute:s3 -u id:secret -H "content-type: application/xml" -H "content-md5: {md(x)["content-md5"]}" -H "x-amz-content-sha256: UNSIGNED-PAYLOAD" --data-binary @$W/b{i} "$U/bucket?delete="',
        env=f.env(),
    )
    say(o, rc, round(time.time() - t), repr(out[:20]), repr(out[-250:]))
    return rc != 124 and (rc != 0 or "<Error" not in out)


threading.Timer(
    0 if "short" in sys.argv else 23, lambda: [f.c.procs[h].send_signal(signal.SIGSTOP) for h in f.c.hosts]
).start()
finish(all(kr.pmap(batch, enumerate(["", "-0"]))), "done")
