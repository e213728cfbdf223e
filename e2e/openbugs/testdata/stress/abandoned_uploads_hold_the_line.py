"""A program begins 64 uploads of 3 MiB on a line of 5 Mbit/s, and closes its connections with bytes unsent. The gateway goes on sending their blocks, which it will never commit.
The only live upload, of 300 KB, gets no answer for a minute. control: bodies of 1,000,000 bytes, which the gateway reads whole."""

from pair import *
import socket


def run():
    c = Pair(before=lambda c: c.configure(c.gws[0], {"uplink_mbit": 5}))
    c.mb("docs")
    must(c.s3(0, "PUT", "/docs/a", fresh(300_000)))
    body = fresh(1_000_000 if CONTROL else 3 << 20)

    def begin(i):
        host, url, h = c.sign(0, "PUT", f"/docs/photo{i}")
        s = socket.create_connection(tuple(host.split(":")), 3)
        h["content-length"] = len(body)
        try:
            s.sendall(
                (f"PUT {url} HTTP/1.1\r\n" + "".join(f"{k}: {v}\r\n" for k, v in h.items()) + "\r\n").encode() + body
            )
        except OSError:
            pass
        return s

    begun = pmap(begin, range(64), 64)
    time.sleep(3)
    for s in begun:
        s.close()
    time.sleep(5)
    t = now()
    r = c.s3(0, "PUT", "/docs/b", fresh(300_000), timeout=60)
    say("the next upload:", r.why, round(now() - t), "s")
    return r.ok


main(run)
