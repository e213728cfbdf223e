"""Twelve homes, a third of them behind symmetric NATs, and one laptop with an open port. Nobody stores or fetches anything.
That laptop passes on the others' housekeeping, and sends a multiple of the 4 to 5 GB a month that the manual gives."""

from homes import *

control = sys.argv[1:] == ["control"]
homes = {f"a{i}": "open" if i == 0 else "symmetric" if i % 3 == 1 and not control else "restricted" for i in range(12)}
t = Town(homes | dict(b="restricted"), {f"h{i}": f"a{i}" for i in range(12)} | dict(g="b"))
t.up()
t.mb("bkt")
if not until(lambda: t.serves(0), 30):
    fail("no service")
time.sleep(120)
for _ in range(int(os.environ.get("SPANS", 1))):
    before, t0 = [t.sent(n) for n in t.hosts], now()
    time.sleep(90)
    month = [round((t.sent(n) - b) / (now() - t0) * 30 * 86400e-9, 1) for n, b in zip(t.hosts, before)]
    say("GB a month:", month, t.graph()[:9])
kr.finish(max(month) < 7, f"the busiest idle laptop sends {max(month)} GB a month")
