"""All three keepers of three homes vouch for two newcomers, each keeper for one and then the other. Only the first admission becomes final,
so the second newcomer cannot vote and is not senior. In the control all vouch for the first before any does for the second."""

from ops import *

control = "control" in sys.argv
c = Town("two", 21000, 3)
c.up(*c.hosts, *c.members)
requests = {n: c.newcomer(n, "k0") for n in ("ann", "bob")}
c.start(*requests)
steps = [(k, n) for n in requests for k in c.members] if control else [(k, n) for k in c.members for n in requests]
for k, n in steps:
    out = c.must(k, "vouch", requests[n])
    time.sleep(3)
say(out)
time.sleep(20)
standing = {n: " ".join(re.search(rf"^{n} .*", c.must("k0", "members"), re.M).group(0).split()[2:-1]) for n in requests}
c.run("bob", "quota", "1GB", "--yes")
finish(all("senior" in s for s in standing.values()), standing)
