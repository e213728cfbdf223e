"""Three homes. One laptop is off during a large upload, and later all three start, as after a night or a power cut. Two have every
record, yet the bucket refuses even reads until the third has copied all that it missed. Control: it was on during the upload."""

from ix import *

c = Members(3, ["ann"])
c.mb("big")
c.must(0, "PUT", "/big/x")
time.sleep(10)
if "control" not in sys.argv:
    c.kill(c.hosts[2])
# Long records and a slow line stand for a larger bucket: this is 45 MB, as much as about 100,000 usual records.
pmap(lambda i: c.must(0, "PUT", f"/big/{i:06}" + "n" * 900, headers={"x-amz-meta-note": "x" * 1900}), range(14000), 48)
time.sleep(20)
c.kill(*c.awake())
for h in c.hosts:
    c.forget_boot(h)
    c.configure(h, {"uplink_mbit": 2})
    c.start(h)
if not all(c.ready(h) for h in c.hosts):
    fail_setup("a laptop did not start")
began, last = now(), ""
while not (r := c.s3(0, "HEAD", "/big/x")).ok and now() - began < 130:
    last = r.why
    time.sleep(0.5)
took = now() - began
kr.finish(
    r.ok and took <= 60,
    f"{'first answer' if r.ok else 'still no answer'} {took:.0f} s after all three had started. {last}",
)
