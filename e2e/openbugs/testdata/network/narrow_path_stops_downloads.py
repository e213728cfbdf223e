"""A member's line drops incoming packets of over 1,400 bytes, and passes outgoing ones of any size. The node probes only outwards,
so it never notices: uploads work, `doctor` is content, and a download of 100 KB fails or takes a minute although all laptops are awake."""

from homes import *

control = sys.argv[1:] == ["control"]
t = Town(dict(a0="open", a1="restricted", a2="restricted", b="restricted"), dict(h0="a0", h1="a1", h2="a2", g="b"))
t.drop(f"oifname {t.wan('b')} meta length > 1400")
if control:
    t.drop(f"iifname {t.wan('b')} meta length > 1400")  # narrow in both directions, which the node does notice
t.up()
t.mb("bkt")
time.sleep(30)
body = os.urandom(100000)
if not until(lambda: t.s3(0, "PUT", "/bkt/photo", body).ok, 40):
    fail("cannot store")


def get():
    t0 = now()
    r = t.s3(0, "GET", "/bkt/photo", timeout=30)
    say(f"GET after {now() - t0:.0f} s:", r.why)
    return r.ok and r.body == body


ok = until(get, 60)
say(t.run(t.by["g"], "doctor"), "exit", t.rc)
kr.finish(ok, "the download works" if ok else "no download of 100 KB ends within 30 s")
