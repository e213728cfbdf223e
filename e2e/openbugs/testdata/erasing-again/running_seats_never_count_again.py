"""Four homes, all awake, and a client that writes. Two running laptops lose index records: `index/` is removed, or with the
argument `rot` two bits flip in each file. The other two laptops are whole, yet the bucket answers 503 until somebody restarts a node.
The control has no writes under way."""

from rot import *
import shutil, itertools

c = Members(4, ["ann", "ann"])
c.mb("photos")
A, B = c.hosts[:2]
keys = [f"k{i:04}" for i in range(200)]
first = list(keys)
pmap(lambda k: c.must(0, "PUT", "/photos/" + k), keys, 8)
time.sleep(20)
n = itertools.count()


def step(_):
    k = f"w{next(n)}"
    if c.fast(0, "PUT", "/photos/" + k).ok:
        keys.append(k)


load = kr.Load(0 if "control" in sys.argv else 8, step)
time.sleep(2)
if "rot" in sys.argv:
    c.sleep(A, B)
    flip(A, 0.2, 0.3)
    flip(B, 0.6, 0.7)
    c.wake(A, B)
else:
    for h in (A, B):
        shutil.rmtree(h["dir"] + "/index")
mended = lambda: all("has been mended" in open(c.log(h)).read() for h in (A, B))
for _ in range(10):
    if not mended():
        pmap(lambda k: c.s3(1, "HEAD", "/photos/" + k, timeout=2), first, 100)
        time.sleep(2)
assert mended()
time.sleep(5)
load.on = False
want = set(keys)
listed = answers(c, 1, 90)
stopped = listed is None
if stopped:
    print(c.cli(c.gws[0], "rescue")[1])
    print(c.cli(c.gws[0], "status")[1])
    c.term(A)
    c.start(A)
    say("one of the two is restarted")
    listed = answers(c, 1, 60)
missing = listed and len(want - {k for k, _ in listed})
kr.finish(not stopped and not missing, f"stopped: {stopped}; missing in the end: {missing}")
