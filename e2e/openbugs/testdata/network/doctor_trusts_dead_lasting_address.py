"""A laptop's lasting_address has the right name and a port that its router does not forward (7474 for 7475).
`doctor` calls the way back good on every device. Then every home gets a new address, and nobody finds anybody."""

from homes import *

control = sys.argv[1:] == ["control"]
t = Town(
    dict(a0="open", a1="restricted", a2="restricted", b="restricted"),
    dict(h0="a0", h1="a1", h2="a2", g="b"),
    {"h0": dict(lasting_address="home.example.org:" + ("7475" if control else "7474"))},
)
t.names(home=t.address("a0"))
t.start(*t.nodes)
time.sleep(5)
if t.died():
    kr.finish(not control, "the setting is refused")
t.mb("bkt")
time.sleep(55)
if not t.serves(0):
    fail("no service before the fault")
lines = [next(l for l in t.run(n, "doctor").split("\n") if l.startswith("Way back")) for n in t.nodes]
for n, l in zip(t.nodes, lines):
    say(n["name"], l)
if not all(l.split()[2] == "good" for l in lines):
    kr.finish(True, "doctor has warned")
t.drop("meta l4proto udp")
for h in t.homes:
    t.renumber(h)
t.names(home=t.address("a0"))
time.sleep(5)
t.heal()
t0 = now()
ok = until(lambda: t.serves(0), 90)
say(t.graph())
kr.finish(
    ok,
    f"served again after {now() - t0:.0f} s"
    if ok
    else f"doctor said good everywhere, and nobody has found anybody after {now() - t0:.0f} s",
)
