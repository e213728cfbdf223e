"""All laptops are killed and started again at once, so the bucket is out of service for a few seconds. A lock of 25 s then outlasts
its date by all the time that the laptops had been up before (here a minute, in life up to 15). control: they are stopped cleanly instead."""

from small import *


def run():
    c = kr.Coop(4, gateways=1)
    must(c.s3(0, "PUT", "/locked", headers={"x-amz-bucket-object-lock-enabled": "true"}))
    time.sleep(60)
    until = int(time.time()) + 25
    v = must(
        c.s3(
            0,
            "PUT",
            "/locked/k",
            b"x",
            headers={
                "content-md5": base64.b64encode(hashlib.md5(b"x").digest()).decode(),
                "x-amz-object-lock-mode": "COMPLIANCE",
                "x-amz-object-lock-retain-until-date": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(until)),
            },
        )
    ).h["x-amz-version-id"]
    began = time.time()
    if CONTROL:
        for h in c.hosts:
            h["p"].terminate()
        for h in c.hosts:
            h["p"].wait(70)
    c.kill(*c.hosts)
    for h in c.hosts:
        c.start(h)
    while not c.s3(0, "PUT", "/locked/other", b"y").ok:
        assert time.time() - began < 60, "no service"
    outage = time.time() - began
    while not c.s3(0, "DELETE", "/locked/k", query={"versionId": v}).ok and time.time() < until + 100:
        time.sleep(0.5)
    late = time.time() - until
    print(f"out of service for at most {outage:.1f} s; the lock ended {late:.1f} s after its date")
    return late < outage + 15


main(run)
