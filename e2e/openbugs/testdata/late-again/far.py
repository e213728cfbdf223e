"""A gateway that serves other machines with TLS, as members/s3 describes. Each machine is a network namespace."""

from ops import *
import ssl, socket, http.client, contextlib


class Far:
    def __init__(s, machines=1):
        s.c = c = Town("far", 21000, 3)
        s.pids = []
        for i in range(machines):
            p = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", "unshare", "-n", "sleep", "3000"])
            atexit.register(p.kill)
            s.pids.append(p.pid)
            until(lambda: os.readlink(f"/proc/{p.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
            subprocess.run(
                f"ip link add g{i} type veth peer name c0 netns {p.pid} && ip addr add 10.9.{i}.1/24 dev g{i} && ip link set g{i} up",
                shell=True,
                check=True,
            )
            s.sh(
                f"ip link set lo up; ip addr add 10.9.{i}.2/24 dev c0; ip link set c0 up; ip route add 10.9.0.0/16 via 10.9.{i}.1",
                i,
            )
        s.host = "10.9.0.1:7476"
        s.url = "https://" + s.host
        s.cert = f"{c.dir}/k0/s3-cert.pem"
        c.config("k0", s3="0.0.0.0:7476", s3_tls=True, s3_names=[s.host])
        c.up(*c.hosts, "k0", "k1")
        s.tls = ssl.create_default_context(cafile=s.cert)
        s.k = c.client("k0")
        s.k.gws = [dict(s3_endpoint=s.url)]
        until(lambda: s.s3("PUT", "/bucket").status in (200, 409))

    def sh(s, text, i=0, env={}, timeout=200):
        r = subprocess.run(
            ["nsenter", "-t", str(s.pids[i]), "-n", "timeout", str(timeout), "bash", "-ec", text],
            env=os.environ | env,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        return r.returncode, r.stdout.decode()

    @contextlib.contextmanager
    def on(s, i):
        with open("/proc/thread-self/ns/net") as home, open(f"/proc/{s.pids[i]}/ns/net") as there:
            assert kr.libc.setns(there.fileno(), 0) == 0
            try:
                yield
            finally:
                kr.libc.setns(home.fileno(), 0)

    def connect(s, i=0, timeout=70):
        h = http.client.HTTPSConnection(s.host, context=s.tls, timeout=timeout)
        with s.on(i):
            h.connect()
        return h

    def s3(s, method, path, body=b"", query=None, headers=None, i=0, timeout=70, over=None):
        _, url, hs = s.k.sign(0, method, path, query, headers)
        h = None
        try:
            h = over or s.connect(i, timeout)
            h.request(method, url, body, hs)
            r = h.getresponse()
            return kr.Reply(r.status, r.read(), {k.lower(): v for k, v in r.getheaders()})
        except (OSError, http.client.HTTPException) as e:
            return kr.Reply(0, headers={"err": type(e).__name__})
        finally:
            if h and not over:
                h.close()

    def env(s):
        return dict(
            HOME=WORK,
            W=WORK,
            U=s.url,
            CERT=s.cert,
            AWS_ACCESS_KEY_ID="id",
            AWS_SECRET_ACCESS_KEY="secret",
            AWS_DEFAULT_REGION="keyroute",
            AWS_REGION="keyroute",
            AWS_ENDPOINT_URL=s.url,
            SSL_CERT_FILE=s.cert,
            RESTIC_PASSWORD="x",
            RESTIC_REPOSITORY=f"s3:{s.url}/restic",
            no_proxy="*",
            NO_PROXY="*",
            RCLONE_CONFIG_K_TYPE="s3",
            RCLONE_CONFIG_K_PROVIDER="Other",
            RCLONE_CONFIG_K_ENDPOINT=s.url,
            RCLONE_CONFIG_K_ACCESS_KEY_ID="id",
            RCLONE_CONFIG_K_SECRET_ACCESS_KEY="secret",
            RCLONE_CONFIG_K_REGION="keyroute",
        )
