"""A cooperative of real processes on loopback, driven by keyroute's own commands. Needs root and boto3.
KEYROUTE=path names the program; otherwise ./cmd/keyroute is built."""

import atexit, collections, hashlib, json, os, random, shutil, signal, subprocess, sys, tempfile, time, urllib.request

if "IN_NAMESPACE" not in os.environ:  # a loopback and restart notes of its own, so that it meets no other cooperative
    os.execvpe(
        "unshare",
        [
            "unshare",
            "-nm",
            "sh",
            "-c",
            'ip link set lo up && mount -t tmpfs notes /dev/shm && exec "$@"',
            "-",
            sys.executable,
            *sys.argv,
        ],
        os.environ | {"IN_NAMESPACE": "1"},
    )
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
import boto3, botocore
from botocore.config import Config

WORK = tempfile.mkdtemp()
atexit.register(shutil.rmtree, WORK, ignore_errors=True)
NEW = os.environ.get("KEYROUTE") or WORK + "/keyroute"
if "KEYROUTE" not in os.environ:
    subprocess.run(["go", "build", "-o", NEW, "./cmd/keyroute"], check=True)


def finish(holds, figure):
    print(figure, flush=True)
    sys.exit(0 if holds else 1)


T0 = time.time()


def say(*a):
    print("[%4.0fs]" % (time.time() - T0), *a, flush=True)


def body(name, n):
    return random.Random(name).randbytes(n)


def code(e):
    r = getattr(e, "response", None)
    return (
        "%s %s" % (r["ResponseMetadata"]["HTTPStatusCode"], r["Error"]["Code"])
        if r and "Error" in r
        else type(e).__name__
    )


def until(f, limit=90):
    end = time.time() + limit
    while True:
        try:
            r = f()
            if r is not False:
                return r
            err = "false"
        except Exception as e:
            err = e
        if time.time() > end:
            raise RuntimeError("timed out: %s" % err)
        time.sleep(0.5)


class Coop:
    """Keepers k0.. each have a laptop h0.. and an own device k0..; others have an own device only."""

    def __init__(s, name, port, homes, others=(), gb=10, host_config=None, program=NEW):
        s.dir, s.procs, s.program, s.port = f"{WORK}/{name}", {}, program, port
        shutil.rmtree(s.dir, ignore_errors=True)
        os.makedirs(s.dir)
        s.hosts = [f"h{i}" for i in range(homes)]
        s.members = [f"k{i}" for i in range(homes)] + list(others)
        s.peers = [f"127.0.0.1:{port + i}" for i in range(homes)]
        nodes, s.s3port = [], {}
        base = lambda: dict(listen=s.address(), peers=s.peers, port_mapping=False, lan_discovery=False)
        for i in range(homes):
            nodes.append(
                dict(name=f"h{i}", member=f"k{i}", home=f"home{i}", capacity_gb=gb, config=base() | (host_config or {}))
            )
        for m in s.members:
            c = base()
            s.s3port[m] = c["s3"] = s.address()
            nodes.append(dict(name=m, member=m, config=c, s3_keys=[dict(id="id", secret="secret")]))
        json.dump(
            dict(
                seed=name,
                members=[dict(name=m) for m in s.members],
                homes=[f"home{i}" for i in range(homes)],
                nodes=nodes,
            ),
            open(s.dir + "/plan.json", "w"),
        )
        subprocess.run(
            [program, "provision", s.dir + "/plan.json", "--out", s.dir], check=True, stdout=subprocess.DEVNULL
        )
        for m, p in json.load(open(s.dir + "/phrases.json")).items():
            open(f"{s.dir}/{m}.phrase", "w").write(p)
        atexit.register(s.close)

    def address(s):
        s.port += 1
        return f"127.0.0.1:{s.port - 1}"

    def config(s, n, **kw):
        p = f"{s.dir}/{n}/config.json"
        c = json.load(open(p))
        c.update(kw)
        json.dump(c, open(p, "w"))

    def start(s, *names):
        for n in names:
            c = json.load(open(f"{s.dir}/{n}/config.json"))
            assert c["port_mapping"] is False and c["lan_discovery"] is False and c["listen"].startswith("127.0.0.1:")
            s.procs[n] = subprocess.Popen(
                [s.program, "run", "--dir", f"{s.dir}/{n}"],
                stdout=subprocess.DEVNULL,
                stderr=open(f"{s.dir}/{n}.log", "a"),
                env=os.environ | {"GOMAXPROCS": "1"},
            )

    def ready(s, *names):
        for n in names:
            until(lambda: s.api(n, "/v1/ready"))

    def stop(s, *names, sig=signal.SIGTERM):
        for n in names:
            s.procs[n].send_signal(sig)
        for n in names:
            s.procs.pop(n).wait()

    def destroy(s, n):
        s.stop(n, sig=signal.SIGKILL)
        shutil.rmtree(f"{s.dir}/{n}")

    def close(s):
        s.stop(*list(s.procs), sig=signal.SIGKILL)
        for n in os.listdir(s.dir):
            if os.path.isdir(f"{s.dir}/{n}"):
                shutil.rmtree(f"{s.dir}/{n}")

    def api(s, n, path):
        c = json.load(open(f"{s.dir}/{n}/control.json"))
        return (
            urllib.request.urlopen(
                urllib.request.Request(c["url"] + path, headers={"Authorization": "Bearer " + c["token"]}), timeout=20
            )
            .read()
            .decode()
        )

    def run(s, n, *args, show=True, timeout=90):
        try:
            r = subprocess.run(
                [s.program, *args, "--dir", f"{s.dir}/{n}"],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                timeout=timeout,
            )
            out, rc = r.stdout.decode(), r.returncode
        except subprocess.TimeoutExpired as e:
            out, rc = (e.stdout or b"").decode(), f"still running after {timeout}s"
        if show:
            say(
                f"{n}$ keyroute",
                " ".join(a[:40] for a in args),
                f"-> {rc}\n      " + "\n      ".join(l[:200] for l in out.strip().split("\n")[-25:]),
            )
        s.rc = rc
        return out

    def newcomer(s, name, via):
        """Runs `keyroute join`, and returns the request."""
        s.s3port[name] = s.address()
        out = s.run(
            name,
            "join",
            "--name",
            name,
            "--device",
            name,
            "--listen",
            s.address(),
            "--s3",
            s.s3port[name],
            s.run(via, "invite", show=False),
            show=False,
        )
        assert s.rc == 0, out
        open(f"{s.dir}/{name}.phrase", "w").write(" ".join(l.strip() for l in out.split("\n") if l.startswith("    ")))
        s.local(name)
        return f"{s.dir}/{name}/code.txt"

    def local(s, name):
        s.config(name, port_mapping=False, lan_discovery=False, peers=s.peers)
        json.dump(json.load(open(f"{s.dir}/k0/s3-keys.json")), open(f"{s.dir}/{name}/s3-keys.json", "w"))

    def s3(s, n):
        return boto3.client(
            "s3",
            endpoint_url="http://" + s.s3port[n],
            region_name="keyroute",
            aws_access_key_id="id",
            aws_secret_access_key="secret",
            config=Config(
                retries=dict(total_max_attempts=1),
                read_timeout=70,
                max_pool_connections=64,
                s3=dict(addressing_style="path"),
            ),
        )

    def copies(s, hosts):
        """How many blocks have 1, 2, 3... copies among these hosts."""
        n = collections.Counter()
        for h in hosts:
            for _, _, files in os.walk(f"{s.dir}/{h}/blocks"):
                n.update(f for f in files if f.count("-") == 3)
        return dict(sorted(collections.Counter(n.values()).items()))


def readall(c, bucket, sizes):
    from concurrent.futures import ThreadPoolExecutor

    def one(k):
        try:
            return "ok" if c.get_object(Bucket=bucket, Key=k)["Body"].read() == body(k, sizes[k]) else "WRONG BYTES"
        except Exception as e:
            return code(e)

    return dict(collections.Counter(ThreadPoolExecutor(16).map(one, sizes)))


def motion(c, n, text):
    return [l.split()[0] for l in c.run(n, "members", show=False).split("MOTION")[1].split("\n") if text in l][0]
