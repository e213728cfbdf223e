"""In a cooperative that was upgraded from 0.4 and has reached level 2, a keeper adds a laptop that was set up with 0.5, and whose lid is shut.
Every member's `status` and `doctor` then say that it runs a Keyroute that is too old. In the control the cooperative is founded by 0.5."""

from ops import *

control = "control" in sys.argv
c = Town(
    "level", 21000, 3, host_config={"timers": {"settle": "3s"}}, program=NEW if control else os.environ["KEYROUTE_OLD"]
)
nodes = [*c.hosts, "k0", "k1"]
c.up(*nodes)
until(lambda: c.s3("k1").create_bucket(Bucket="bucket"))
c.stop(*nodes)
c.program = NEW
c.up(*nodes)
until(lambda: c.must("k1", "version", "--laptops"))
c.stop(*c.hosts)
for h in c.hosts:
    c.config(h, timers={})
c.up(*c.hosts)
until(lambda: c.must("k1", "doctor"))
c.must("attic", "donate", "--device", "attic", "--disk", "10GB", "--listen", c.address(), c.must("k0", "invite"))
c.must("k0", "device", "add", f"{c.dir}/attic/code.txt", *c.phrase("k0"))
time.sleep(8)
out = c.run("k1", "doctor")
finish("too old" not in out, f"doctor calls a laptop of this release too old: {'too old' in out}; it exits with {c.rc}")
