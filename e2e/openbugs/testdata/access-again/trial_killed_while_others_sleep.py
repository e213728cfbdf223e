"""A laptop is on trial with a good release, and reaches its keeper's device all the time. The other homes' lids close. It is killed, and the release is said to have failed. The control closes no lid."""

from ops import *

c = Town("t", 21000, 3, host_config={"timers": {"trial": "15s"}})
c.up(*c.hosts, *c.members)
path, d = c.bundle(os.environ["KEYROUTE_NEXT"])
log = lambda: open(f"{c.dir}/h0.log").read()
c.must("k0", "upgrade", "propose", path, "--yes")
for v in ("k1", "k2"):
    until(lambda: c.must(v, "upgrade", "vote", d, "--yes"))
c.must("h0", "upgrade", "follow", "--yes")
until(lambda: "restarting to try" in log(), 100)
time.sleep(2)
if "control" not in sys.argv:
    for h in ("h1", "h2"):
        c.procs[h].send_signal(signal.SIGSTOP)
until(lambda: "passed its trial" in log() or "has failed" in log(), 100)
time.sleep(2)
for h in ("h1", "h2"):
    c.procs[h].send_signal(signal.SIGCONT)
say(c.cmd("h0", "upgrade")[1])
c.stop(*list(c.procs))
finish("has failed" not in log(), [l for l in log().split("\n") if "has failed" in l or "passed its" in l])
