"""Five people ask to join from one public address, and only the fifth is voted in. The four who still wait hold all the links that a laptop
gives to strangers at one address, for good. A device shows its claim only over a link, so the new member's never becomes admitted."""

import re
from homes import *

control = sys.argv[1:] == ["control"]
t = Town(
    dict(a0="open", a1="restricted", a2="restricted", hall="restricted"),
    dict(h0="a0", h1="a1", h2="a2", k0="a0", k1="a1", k2="a2"),
    {"*": dict(lan_discovery=True)},
)
N = t.by
t.up()
t.mb("bkt")
time.sleep(10)
invitation = re.findall(r"keyroute-\S+", t.run(N["k1"], "invite"))[-1]


def newcomer(name):
    n = t.add_node(name, "hall")
    out = t.run(n, "join", "--name", name, "--no-s3-tls", invitation)
    if t.rc:
        fail(out)
    t.set(n, port_mapping=False, lan_discovery=not os.environ.get("NO_LAN"))
    t.start(n)
    return n


for n in [newcomer(f"n{i}") for i in range(3 if control else 4)]:
    if not until(lambda: "0 of 3 votes" in t.run(n, "doctor"), 40, 1):
        fail(n["name"] + " never got in touch")
time.sleep(20)
n = newcomer("nina")
for k in ("k0", "k1", "k2"):
    out = t.run(N[k], "vouch", n["dir"] + "/code.txt", text="yes\n")
    if t.rc:
        fail(out)
if not until(lambda: re.search(r"^nina .*member", t.run(N["k1"], "members"), re.M), 20):
    fail("the vote was not carried")
t0 = now()
ok = until(lambda: "is admitted to" in t.run(n, "doctor"), int(os.environ.get("LIMIT", 120)), 2)
say(t.run(n, "doctor"))
kr.finish(
    ok, f"nina is a member, and her device is {'' if ok else 'still not '}admitted {now() - t0:.0f} s after the vote"
)
