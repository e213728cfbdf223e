"""The one laptop with an open port has a lasting_address, and its home alone gets a new IP address. The name follows at once.
The other laptops still have each other, so they do not look the name up, and a member behind a symmetric NAT gets 503 for minutes."""

from homes import *

control = sys.argv[1:] == ["control"]
LIMIT = int(os.environ.get("LIMIT", 150))
t = Town(
    dict(a0="open", a1="restricted", a2="restricted", a3="restricted", b="symmetric"),
    dict(h0="a0", h1="a1", h2="a2", h3="a3", g="b"),
    {"h0": dict(lasting_address="home.example.org:7475")},
)
t.names(home=t.address("a0"))
t.up()
t.mb("bkt")
knows = lambda n: (
    os.path.exists(n["dir"] + "/peers.json") and "home.example.org" in open(n["dir"] + "/peers.json").read()
)
if not until(lambda: all(map(knows, t.nodes)), 60) or not until(lambda: t.serves(0), 30):
    fail("no service before the fault")
say("before:", t.graph())
t.stop(t.by["g"])
if not control:
    t.renumber("a0")
    t.names(home=t.address("a0"))
time.sleep(20)
t.start(t.by["g"])
t0 = now()
ok = until(lambda: t.serves(0), LIMIT)
say("after:", t.graph())
kr.finish(
    ok,
    f"served again after {now() - t0:.0f} s"
    if ok
    else f"no service {now() - t0:.0f} s after the device started, with the name right and every laptop awake: {t.last.why}",
)
