"""A film of 30 MiB is copied four times within its bucket, which takes no quota. `status` then says that the quota of 100 MB is full
and that uploads are refused, while a further upload of 30 MiB is accepted. control: no copies."""

from pair import *


def run():
    c = Pair(quota_gb=0.1)
    c.mb("films")
    must(c.s3(0, "PUT", "/films/a", os.urandom(30 << 20)))
    for i in range(0 if CONTROL else 4):
        say("copy:", c.s3(0, "PUT", f"/films/copy{i}", headers={"x-amz-copy-source": "/films/a"}).why)
    text = c.cmd(c.gws[0], "status", "--all")
    assert "Quota" in text, text
    for t in text, c.cmd(c.gws[0], "usage", "--all"), c.cmd(c.gws[0], "notices"):
        say(*[l for l in t.splitlines() if re.match("Quota|Needs|The coop", l) or "full" in l], "\n")
    r = c.s3(0, "PUT", "/films/b", os.urandom(30 << 20))
    say("upload:", r.why)
    return not ("uploads are refused" in text and r.ok)


main(run)
