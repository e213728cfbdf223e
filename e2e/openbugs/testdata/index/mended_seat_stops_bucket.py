"""Three homes, all awake. An old index file is copied over that of one running laptop. The other two are whole and a majority,
yet the bucket refuses requests until that laptop has copied it all. Control: the node is stopped for the same restore."""

import shutil
from ix import *

c = Members(3, ["ann"])
c.mb("big")
time.sleep(5)
n = c.hosts[0]
db = n["dir"] + "/index/index.db"
c.sleep(n)
shutil.copyfile(db, c.work + "/backup")
c.wake(n)
# Long records and a slow line stand for a larger bucket: this is 45 MB, as much as about 100,000 usual records.
pmap(lambda i: c.must(0, "PUT", f"/big/{i:06}" + "n" * 900, headers={"x-amz-meta-note": "x" * 1900}), range(14000), 48)
c.kill(*c.hosts)
for h in c.hosts:
    c.configure(h, {"uplink_mbit": 4})
    c.start(h)
c.must(0, "PUT", "/big/x")
time.sleep(30)
ops = []


def step(i):
    method = ["PUT", "HEAD"][i]
    t = now()
    r = c.s3(0, method, "/big/x")
    ops.append((method, t, now(), r))


load = kr.Load(2, step, 0.5)
time.sleep(3)
if not all(r.ok for *_, r in ops):
    fail_setup("requests fail before the fault")
if "control" in sys.argv:
    c.kill(n)
    shutil.copyfile(c.work + "/backup", db)
    c.start(n)
else:
    shutil.copyfile(c.work + "/backup", db)
time.sleep(70)
load.stop()
failed = [o for o in ops if not o[3].ok]
if failed:
    say(
        f"refusals for {failed[-1][2] - failed[0][1]:.0f} s:",
        dict(kr.collections.Counter(o[0] for o in failed)),
        failed[0][3].why,
    )
kr.finish(not failed, f"{len(failed)} of {len(ops)} requests failed")
