"""Three homes and two members' gateways (0: the owner's, 1: a guest's), founded from a plan. It needs root, for its namespaces."""

import kr, traceback
from kr import *

CONTROL = sys.argv[1:] == ["control"]


class Pair(kr.Coop):
    def __init__(s, quota_gb=50, before=None):
        s.isolated = libc.unshare(0x40000000 | 0x20000) == 0
        assert s.isolated
        s.work = tempfile.mkdtemp(prefix="kr-")
        s.dir = s.work + "/coop"
        s.bin = os.environ["KEYROUTE"]
        s.nodes = []
        s.keys = {}
        subprocess.run(
            f"ip link set lo up && mount --make-rprivate / && mount -t tmpfs -o size=6g kr {s.work}",
            shell=True,
            check=True,
        )
        atexit.register(s.close)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        os.environ["HOME"] = s.work
        os.environ["TMPDIR"] = s.tmp = s.work + "/tmp"
        os.mkdir(s.tmp)
        s.env = {"AWS_REGION": "keyroute", "AWS_ACCESS_KEY_ID": "KEY", "AWS_SECRET_ACCESS_KEY": "secret"}
        plan = []
        for i, name in enumerate(["h0", "h1", "h2", "owner", "guest"]):
            config = {
                "listen": f"127.0.0.1:{7000 + i}",
                "peers": [f"127.0.0.1:{7000 + j}" for j in range(3) if j != i],
                "port_mapping": False,
                "lan_discovery": False,
            }
            plan.append({"name": name, "member": name, "config": config})
            if i < 3:
                plan[-1].update(home="home" + name, capacity_gb=5)
            else:
                config["s3"] = f"127.0.0.1:{8000 + i}"
                plan[-1]["s3_keys"] = [{"id": "KEY", "secret": "secret"}]
            d = f"{s.dir}/{name}"
            s.nodes.append(
                {
                    "name": name,
                    "dir": d,
                    "role": "host" if i < 3 else "gateway",
                    "argv": [s.bin, "run", "--dir", d],
                    "s3_endpoint": f"http://127.0.0.1:{8000 + i}",
                    "p": None,
                }
            )
        json.dump(
            {
                "seed": os.urandom(8).hex(),
                "quota_gb": quota_gb,
                "members": [{"name": n["name"]} for n in plan],
                "homes": [n["home"] for n in plan[:3]],
                "nodes": plan,
            },
            open(s.work + "/plan.json", "w"),
        )
        subprocess.run(
            [s.bin, "provision", s.work + "/plan.json", "--out", s.dir], check=True, stdout=subprocess.DEVNULL
        )
        os.mkdir(s.dir + "/logs")
        s.hosts, s.gws, s.spawner = s.nodes[:3], s.nodes[3:], ThreadPoolExecutor(1)
        if before:
            before(s)
        for n in s.nodes:
            s.start(n)
        for n in s.nodes:
            assert s.ready(n)

    def cmd(s, n, *args):
        p = subprocess.run(
            [s.bin, *args, "--dir", n["dir"]], capture_output=True, text=True, timeout=120, stdin=subprocess.DEVNULL
        )
        return p.stdout + p.stderr

    def delete(s, g, bucket, keys):
        must(
            s.s3(
                g,
                "POST",
                "/" + bucket,
                (
                    "<Delete><Quiet>true</Quiet>"
                    + "".join(f"<Object><Key>{k}</Key></Object>" for k in keys)
                    + "</Delete>"
                ).encode(),
                {"delete": ""},
            )
        )

    def fill(s, g, bucket, keys):
        def put(k):
            for _ in range(5):
                r = s.s3(g, "PUT", f"/{bucket}/{k}")
                if r.ok:
                    return
            must(r)

        pmap(put, keys, 32)


def must(r):
    assert r.ok, r.why
    return r


def main(run):
    try:
        holds = run()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    say("holds" if holds else "BUG")
    sys.exit(0 if holds else 1)
