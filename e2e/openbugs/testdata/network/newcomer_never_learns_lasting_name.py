"""A newcomer waits for votes while the open laptop's home gets a new IP address. That laptop has a lasting_address, by which all others find it.
Neither the invitation nor the mesh has told the newcomer that name, so it never gets in touch again, although it has been voted in."""

import re
from homes import *

control = sys.argv[1:] == ["control"]
t = Town(
    dict(a0="open", a1="restricted", a2="restricted", new="symmetric"),
    dict(h0="a0", h1="a1", h2="a2", k0="a0", k1="a1", k2="a2"),
    {"*": dict(lan_discovery=True), "h0": dict(lasting_address="home.example.org:7475")},
)
N = t.by
sh(
    "nft flush chain ip nat pre; nft add rule ip nat pre iifname wan udp dport 7475 dnat to 192.168.1.2",
    t.homes["a0"]["ns"],
)
t.names(home=t.address("a0"))
t.up()
t.mb("bkt", 1)
old = list(t.nodes)
knows = lambda n: (
    os.path.exists(n["dir"] + "/peers.json") and "home.example.org" in open(n["dir"] + "/peers.json").read()
)
if not until(lambda: all(map(knows, old)), 60):
    fail("the members have not learnt the name")
invitation = re.findall(r"keyroute-\S+", t.run(N["k1"], "invite"))[-1]
n = t.add_node("nina", "new")
out = t.run(n, "join", "--name", "nina", "--no-s3-tls", invitation)
if t.rc:
    fail(out)
t.set(n, port_mapping=False)
t.start(n)
if not until(lambda: "0 of 3 votes" in t.run(n, "doctor"), 40, 1):
    fail("the newcomer never got in touch")
time.sleep(25)
say(
    "the newcomer has the name:",
    knows(n),
    "|",
    *[l for l in t.run(n, "doctor").split("\n") if l.startswith("Way back")],
)
t.stop(*t.nodes)  # the night
if not control:
    t.renumber("a0")
    t.names(home=t.address("a0"))
t.up(*old)
t.start(n)
if not until(lambda: t.serves(1), 60):
    fail("the cooperative has not formed again: " + t.graph())
for k in ("k0", "k1", "k2"):
    out = t.run(N[k], "vouch", n["dir"] + "/code.txt", text="yes\n")
    if t.rc:
        fail(out)
t0 = now()
ok = until(lambda: "is admitted to" in t.run(n, "doctor"), 90, 2)
say(t.graph())
say(t.run(n, "doctor"))
kr.finish(ok, f"the newcomer is {'in' if ok else 'still out of touch'} {now() - t0:.0f} s after the third vote")
