"""Real nodes in homes behind Linux NAT routers, all inside network namespaces of this process. Needs root, ip and nft."""

import atexit, ctypes, json, os, shutil, signal, socket, struct, subprocess, sys, tempfile, threading, time
from concurrent.futures import ThreadPoolExecutor
import kr
from kr import say, now

libc = ctypes.CDLL(None, use_errno=True)
NET, MOUNT = 0x40000000, 0x20000


def fail(why):
    print("set-up failed:", why, flush=True)
    sys.exit(2)


def sh(cmd, ns=None, text=None):
    r = subprocess.run(
        (["nsenter", "--net=" + ns] if ns else []) + ["sh", "-ec", cmd], input=text, text=True, capture_output=True
    )
    if r.returncode:
        fail(cmd + ": " + r.stderr)
    return r.stdout


def until(f, limit, gap=0.5):
    end = now() + limit
    while now() < end:
        r = f()
        if r:
            return r
        time.sleep(gap)


class Town(kr.Coop):
    """homes: {name: open | restricted | remaps | symmetric}. nodes: {name: home}; a name that starts with h is a laptop, any other a member's device.
    In an open home, the router forwards the port of the first node."""

    def __init__(s, homes, nodes, config=None, gb=10):
        if libc.unshare(NET | MOUNT):
            fail("no namespace")
        s.work = tempfile.mkdtemp(prefix="town-")
        s.isolated = True
        s.nodes = []
        s.dir = s.work + "/coop"
        atexit.register(s.close)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        sh(
            f"ip link set lo up; mount --make-rprivate /; mount -t tmpfs -o size=3g t {s.work}; mount -t tmpfs t /dev/shm; echo 1 > /proc/sys/net/ipv4/ip_forward; ip route add blackhole default"
        )
        sh(
            f"cd {s.work}; echo 127.0.0.1 localhost > hosts; echo nameserver 127.0.0.1 > resolv; mount --bind hosts /etc/hosts; mount --bind resolv /etc/resolv.conf"
        )
        s.outer = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        s.bin = os.environ["KEYROUTE"]
        s.homes, s.by, s.keys, s.spawner = {}, {}, {}, ThreadPoolExecutor(1)
        s.spawner.submit(int).result()
        s.env = dict(AWS_REGION="keyroute", AWS_ACCESS_KEY_ID="id", AWS_SECRET_ACCESS_KEY="secret")
        s.penv = dict(os.environ, HOME=s.work, TMPDIR=s.work, GOMAXPROCS="2")
        sh("nft add table inet cut; nft add chain inet cut f '{ type filter hook forward priority 0; }'")
        for h, kind in homes.items():
            s.add_home(h, kind)
        for name, h in nodes.items():
            s.add_node(name, h)
        s.hosts = [n for n in s.nodes if n["role"] == "host"]
        s.gws = [n for n in s.nodes if n["role"] != "host"]
        s.peers = [s.public(n) for n in s.hosts if homes[n["home"]] == "open"]
        donors = sorted({n["home"] for n in s.hosts})
        plan = []
        for n in s.nodes:
            c = (
                dict(
                    listen=f":{n['port']}",
                    peers=s.peers,
                    port_mapping=False,
                    lan_discovery=False,
                    no_desktop_notices=True,
                )
                | (config or {}).get("*", {})
                | (config or {}).get(n["name"], {})
            )
            if n["role"] == "host":
                plan.append(
                    dict(name=n["name"], member="keeper-" + n["home"], home=n["home"], capacity_gb=gb, config=c)
                )
            else:
                plan.append(
                    dict(
                        name=n["name"],
                        member="keeper-" + (n["home"] if n["name"][0] == "k" else donors[0]),
                        config=c | dict(s3=n["s3_endpoint"][7:]),
                        s3_keys=[dict(id="id", secret="secret")],
                    )
                )
        json.dump(
            dict(
                seed=os.environ.get("SEED") or os.urandom(4).hex(),
                members=[dict(name="keeper-" + h) for h in donors],
                homes=donors,
                nodes=plan,
            ),
            open(s.work + "/plan.json", "w"),
        )
        r = subprocess.run(
            [s.bin, "provision", s.work + "/plan.json", "--out", s.dir], capture_output=True, text=True, env=s.penv
        )
        if r.returncode:
            fail(r.stderr)
        os.makedirs(s.dir + "/logs")

    def netns(s, name):
        p = f"{s.work}/ns-{name}"
        sh(f"touch {p}; unshare --net={p} ip link set lo up")
        return p

    def add_home(s, h, kind):
        i = len(s.homes) + 1
        r = s.netns("router-" + h)
        s.homes[h] = dict(i=i, ns=r, kind=kind, last=2, n=0)
        sh(
            f"ip link add w{i} type veth peer name wan netns {r}; ip addr add 198.18.{i}.1/24 dev w{i}; ip link set w{i} up"
        )
        sh(
            f"""echo 1 > /proc/sys/net/ipv4/ip_forward; ip addr add 198.18.{i}.2/24 dev wan; ip link set wan up; ip route add default via 198.18.{i}.1
               ip link add lan type bridge; ip addr add 192.168.1.1/24 dev lan; ip link set lan up""",
            r,
        )
        sh(
            "nft -f -",
            r,
            f"""table ip nat {{
            chain pre {{ type nat hook prerouting priority -100; }}
            chain post {{ type nat hook postrouting priority 100; oifname wan masquerade {"fully-random" if kind == "symmetric" else ""}; }}
            chain inp {{ type filter hook input priority 0; {"" if kind == "remaps" else "iifname wan drop;"} }}
            }}""",
        )

    def plug(s, n, h):
        home = s.homes[h]
        home["n"] += 1
        k = home["n"]
        n["home"], n["ip"] = h, f"192.168.1.{k + 1}"
        n.setdefault("port", 7475 if n["role"] == "host" else 7474)
        sh(f"ip link add e{k} type veth peer name eth netns {n['ns']}; ip link set e{k} master lan up", home["ns"])
        sh(
            f"ip addr add {n['ip']}/24 dev eth; ip link set eth gso_max_segs 1 up; ip route add default via 192.168.1.1",
            n["ns"],
        )
        if home["kind"] == "open" and k == 1:
            sh(f"nft add rule ip nat pre iifname wan udp dport {n['port']} dnat to {n['ip']}", home["ns"])

    def move(s, n, h):
        sh("ip link del eth", n["ns"])
        s.plug(n, h)

    def add_node(s, name, h):
        n = dict(
            name=name,
            role="host" if name[0] == "h" else "gateway",
            dir=f"{s.dir}/{name}",
            ns=s.netns(name),
            s3_endpoint="http://127.0.0.1:7476",
            p=None,
            asleep=True,
        )
        n["fd"] = os.open(n["ns"], os.O_RDONLY)
        s.plug(n, h)
        s.nodes.append(n)
        s.by[name] = n
        return n

    def address(s, h):
        return f"198.18.{s.homes[h]['i']}.{s.homes[h]['last']}"

    def public(s, n):
        return f"{s.address(n['home'])}:{n['port']}"

    def renumber(s, h):
        sh(f"ip route add blackhole {s.address(h)}")
        s.homes[h]["last"] += 1
        s.reboot_router(h)

    def reboot_router(s, h):
        """It forgets its mappings."""
        home = s.homes[h]
        sh(
            f"ip addr flush dev wan; ip addr add {s.address(h)}/24 dev wan; ip route add default via 198.18.{home['i']}.1",
            home["ns"],
        )
        fd = os.open(home["ns"], os.O_RDONLY)  # as `conntrack -F`
        with s.inside(dict(fd=fd), socket.socket, socket.AF_NETLINK, socket.SOCK_RAW, 12) as k:
            k.send(struct.pack("IHHIIBBH", 20, 1 << 8 | 2, 5, 1, 0, socket.AF_INET, 0, 0))
            if struct.unpack_from("i", k.recv(999), 16)[0]:
                fail("cannot flush the router's mappings")
        os.close(fd)

    def names(s, **names):
        open(s.work + "/hosts", "w").write(
            "127.0.0.1 localhost\n" + "".join(f"{a} {n}.example.org\n" for n, a in names.items())
        )

    def wan(s, h):
        return f"w{s.homes[h]['i']}"

    def drop(s, rule):
        sh(f"nft 'add rule inet cut f {rule} drop'")

    def heal(s):
        sh("nft flush chain inet cut f")

    def sent(s, n):
        """Bytes of IP packets that a node has sent."""
        tx = json.loads(sh("ip -j -s link show eth", n["ns"]))[0]["stats64"]["tx"]
        return tx["bytes"] - 14 * tx["packets"]

    def inside(s, n, f, *a, **kw):
        libc.setns(n["fd"], NET)
        try:
            return f(*a, **kw)
        finally:
            libc.setns(s.outer, NET)

    def ctl(s, n, *a, **kw):
        return s.inside(n, super().ctl, n, *a, **kw)

    def s3(s, g, *a, **kw):
        return s.inside(s.gws[g], super().s3, g, *a, **kw)

    def start(s, *ns):
        def go(n):
            with open(s.log(n), "ab") as log:
                return subprocess.Popen(
                    ["nsenter", "--net=" + n["ns"], "setpriv", "--pdeathsig", "KILL", s.bin, "run", "--dir", n["dir"]],
                    stdout=log,
                    stderr=log,
                    env=s.penv,
                )

        for n in ns:
            n["p"] = s.spawner.submit(go, n).result()
            n["asleep"] = False

    def stop(s, *ns):
        for n in ns:
            n["p"].terminate()
        for n in ns:
            n["p"].wait()
            n["p"] = None
            n["asleep"] = True

    def up(s, *ns):
        s.start(*(ns or s.nodes))
        for n in ns or s.nodes:
            if not s.ready(n):
                fail(n["name"] + " is not ready: " + open(s.log(n)).read()[-600:])

    def set(s, n, **change):
        p = n["dir"] + "/config.json"
        c = json.load(open(p)) | change
        json.dump(c, open(p, "w"))

    def run(s, n, *args, timeout=60, text=""):
        try:
            r = subprocess.run(
                ["nsenter", "--net=" + n["ns"], s.bin, *args, "--dir", n["dir"]],
                input=text,
                text=True,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                env=s.penv,
                timeout=timeout,
            )
        except subprocess.TimeoutExpired as e:
            s.rc = None
            return (e.stdout or b"").decode() + "(timed out)"
        s.rc = r.returncode
        return r.stdout

    def graph(s):
        """Each running node's kind of NAT, and its neighbours."""
        out = []
        for n in s.nodes:
            b = None if n["asleep"] else s.ctl(n, "/v1/self", timeout=3)
            if b:
                j = json.loads(b)
                out.append(
                    f"{n['name']}({j['mesh']['nat'][:4]}):"
                    + ",".join(sorted(p.get("name") or "?" for p in j.get("peers") or []))
                )
        return " ".join(out)

    def serves(s, g, size=20000, timeout=15):
        body = os.urandom(size)
        s.last = s.s3(g, "PUT", "/bkt/probe%d" % g, body, timeout=timeout)
        if s.last.ok:
            s.last = s.s3(g, "GET", "/bkt/probe%d" % g, timeout=timeout)
        return s.last.ok and s.last.body == body
