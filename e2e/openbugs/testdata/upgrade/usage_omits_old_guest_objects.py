"""A guest stores 20 objects under 0.3. After the upgrade, `usage --all` shows none of them to the guest or to the owner, while `status`
charges them to both. In the control the guest stores them after the upgrade. KEYROUTE_03 names release 0.3, if it is not beside KEYROUTE_OLD."""

from ops import *

control = "control" in sys.argv
old = os.environ.get("KEYROUTE_03") or os.path.join(os.path.dirname(os.environ["KEYROUTE_OLD"]), "keyroute-cabdba9")
c = Town("usage", 22000, 3, others=["guest"], program=old)
nodes = [*c.hosts, "k0", "guest"]
c.up(*nodes)
owner, guest = c.s3("k0"), c.s3("guest")
until(lambda: owner.create_bucket(Bucket="album"))
c.must(
    "guest",
    "bucket",
    "accept",
    re.search(r"keyroute-\w+-1-[\s\S]*", c.must("k0", "bucket", "share", "album", "guest", "--write")).group(0),
)
name = guest.list_buckets()["Buckets"][0]["Name"]


def store():
    for i in range(20):
        until(lambda: guest.put_object(Bucket=name, Key=f"k{i}", Body=body(i, 1_000_000)))


if not control:
    store()
c.stop(*nodes)
c.program = NEW
c.up(*nodes)
if control:
    store()
until(lambda: owner.list_objects_v2(Bucket="album")["KeyCount"] == 20)
time.sleep(5)
shown = {n: int(re.search(r"In all\s+(\d+)", c.run(n, "usage", "--all")).group(1)) for n in ("k0", "guest")}
finish(sum(shown.values()) >= 20, f"the bucket lists 20 objects, and usage counts {shown}")
