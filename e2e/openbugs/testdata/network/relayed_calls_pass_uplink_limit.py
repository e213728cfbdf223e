"""A laptop with an open port has `uplink_mbit` 1. Members behind symmetric NATs reach the other laptops through it.
While they only ask about small objects (HEAD), as a sync does, it sends a multiple of its limit for as long as they go on."""

from homes import *

control = sys.argv[1:] == ["control"]
nat = "restricted" if control else "symmetric"
t = Town(
    dict(a0="open", a1="restricted", a2="restricted", a3="restricted", a4="restricted", b0=nat, b1=nat),
    dict(h0="a0", h1="a1", h2="a2", h3="a3", h4="a4", g0="b0", g1="b1"),
    {"h0": dict(uplink_mbit=1)},
)
h0 = t.by["h0"]
t.up()
t.mb("bkt")
time.sleep(15)
if not all(kr.pmap(lambda i: until(lambda: t.s3(0, "PUT", f"/bkt/k{i}", b"x" * 200).ok, 30), range(32), 4)):
    fail("cannot store")
answers = []
load = kr.Load(32, lambda i: answers.append(t.s3(i % 2, "HEAD", f"/bkt/k{i}").status), 0.2)  # at most 160 a second
time.sleep(5)
rates = []
for _ in range(3):
    a, t0, n = t.sent(h0), now(), len(answers)
    time.sleep(10)
    rates.append((t.sent(h0) - a) * 8e-6 / (now() - t0))
    say(f"{(len(answers) - n) / 10:.0f} HEADs a second; the laptop sends {rates[-1]:.2f} Mbit/s")
load.stop()
say(t.graph())
kr.finish(sum(rates) / 3 < 1.25, f"limit 1 Mbit/s; sent {sum(rates) / 3:.2f} Mbit/s over 30 s")
