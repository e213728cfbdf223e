"""A guest lists a shared bucket of 13,000 new objects while its owner's device is off. The guest's own disk is full for one listing.
After the disk has room again, every LIST of that bucket still fails, for as long as the guest keeps trying.
control: the disk never fills."""

from pair import *


def own_disk(c):
    d = c.gws[1]["dir"]
    subprocess.run(
        f"mv {d} {d}.o && mkdir {d} && mount -t tmpfs -o size=64m,mode=700 disk {d} && cp -a {d}.o/. {d}",
        shell=True,
        check=True,
    )


def run():
    c = Pair(before=own_disk)
    owner, guest = c.gws
    c.mb("album")
    code = re.search(r"keyroute-share-\S+", c.cmd(owner, "bucket", "share", "album", "guest", "--write")).group(0)
    b = re.search(r"album-shared-[0-9a-f]{8}", c.cmd(guest, "bucket", "accept", code)).group(0)
    owner["p"].terminate()
    owner["p"].wait()
    keys = ["photo%05d" % i for i in range(14500)]
    c.fill(1, b, keys[:13000])
    r, got = c.list(1, b)
    say("before:", r.why, got and len(got))
    assert got and len(got) == 13000
    c.fill(1, b, keys[13000:])
    if not CONTROL:
        subprocess.run(f"cat /dev/zero > {guest['dir']}/film", shell=True, stderr=subprocess.DEVNULL)
    r, got = c.list(1, b)
    say("meanwhile:", r.why, got and len(got))
    if not CONTROL:
        os.remove(guest["dir"] + "/film")
    end = now() + int(os.environ.get("WATCH", 70))
    while now() < end:
        time.sleep(10)
        r, got = c.list(1, b)
        say(shutil.disk_usage(guest["dir"]).free >> 20, "MiB free:", r.why, got and len(got))
        if got is not None:
            return [k for k, _ in got] == keys
    c.kill(guest)
    c.start(guest)
    c.ready(guest)
    r, got = c.list(1, b)
    say("after a restart:", r.why, got and len(got))
    return False


main(run)
