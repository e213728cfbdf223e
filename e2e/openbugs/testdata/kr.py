"""A client, a cooperative driver and a history checker for Keyroute. Standard library only.
KEYROUTE=path names the program; otherwise ./cmd/keyroute is built. As root it runs in its own network and mount namespaces."""

import atexit, base64, bisect, collections, ctypes, hashlib, hmac, http.client, json, os, random, re, shlex, shutil, signal, subprocess, sys, tempfile, threading, time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote, urlsplit

now = time.monotonic
T0 = now()
INF = float("inf")


def say(*a):
    print(f"[{now() - T0:6.1f}]", *a, flush=True)


def pmap(f, xs, n=32):
    with ThreadPoolExecutor(n) as p:
        return list(p.map(f, xs))


libc = ctypes.CDLL(None, use_errno=True)


class Reply:
    def __init__(s, status, body=b"", headers=None, cut=False):
        s.status, s.body, s.h, s.cut = status, body, headers or {}, cut

    def tag(s, t):
        m = re.search(f"<{t}>(.*?)</{t}>".encode(), s.body[:4000], re.S)
        return m and m.group(1).decode()

    @property
    def ok(s):
        return 200 <= s.status < 300

    @property
    def why(s):
        return (
            "ok"
            if s.ok
            else f"{s.status} {'cut ' if s.cut else ''}{s.h.get('err') or s.tag('Message') or s.h.get('x-amz-error-message') or ''}"[
                :170
            ]
        )


class Coop:
    def __init__(s, homes, laptops=1, gateways=3, config=None, each=None, ram=True, before=None):
        s.isolated = os.getuid() == 0 and libc.unshare(0x40000000 | 0x20000) == 0
        s.work = tempfile.mkdtemp(prefix="kr-", dir=os.environ.get("KR_TMP"))
        if s.isolated:
            subprocess.run(
                "ip link set lo up && mount --make-rprivate / && mount -t tmpfs notes /dev/shm", shell=True, check=True
            )
            if ram:
                subprocess.run(["mount", "-t", "tmpfs", "-o", "size=10g", "kr", s.work], check=True)
        s.nodes = []
        atexit.register(s.close)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(3))
        s.bin = os.environ.get("KEYROUTE") or s.work + "/keyroute"
        if "KEYROUTE" not in os.environ:
            subprocess.run(["go", "build", "-o", s.bin, "./cmd/keyroute"], check=True)
        s.dir = s.work + "/coop"
        # The demo only founds the cooperative; then its nodes run under this script, with normal mesh settings.
        d = subprocess.Popen(
            [
                s.bin,
                "demo",
                "--dir",
                s.dir,
                "--homes",
                str(homes),
                "--laptops-per-home",
                str(laptops),
                "--gateways",
                str(gateways),
            ],
            stdout=subprocess.DEVNULL,
            env=dict(os.environ, GOMAXPROCS="1"),
        )
        while not os.path.exists(s.dir + "/env"):
            assert d.poll() is None, "the demo ended"
            time.sleep(0.1)
        s.env = dict(w.split("=", 1) for w in shlex.split(open(s.dir + "/env").read()) if "=" in w)
        nodes = json.load(open(s.dir + "/nodes.json"))
        d.terminate()
        d.wait()
        s.nodes = nodes
        s.hosts = [n for n in nodes if n["role"] == "host"]
        s.gws = [n for n in nodes if n["role"] == "gateway"]
        for n in nodes:
            shutil.rmtree(n["dir"] + "/index", ignore_errors=True)  # as newly founded
            s.configure(n, {"degree": 0, "punch": True, **(config or {}), **(each(n) if each else {})})
            n["asleep"] = False
            n["p"] = None
        if before:
            before(s)
        s.spawner = ThreadPoolExecutor(1)
        for n in nodes:
            s.start(n)
        for n in nodes:
            s.ready(n)
        s.local = threading.local()
        s.keys = {}

    def configure(s, n, change):
        p = n["dir"] + "/config.json"
        c = json.load(open(p))
        for k, v in change.items():
            c[k] = {**c.get(k, {}), **v} if isinstance(v, dict) else v
        assert c["port_mapping"] is False and c["lan_discovery"] is False and c["listen"].startswith("127.0.0.1:")
        json.dump(c, open(p, "w"))

    def start(s, n):
        def go():
            with open(s.log(n), "ab") as log:
                return subprocess.Popen(
                    ["setpriv", "--pdeathsig", "KILL"] + n["argv"],
                    stdout=log,
                    stderr=log,
                    env=dict(os.environ, GOMAXPROCS="1" if n["role"] == "host" else "2"),
                )

        n["p"] = s.spawner.submit(go).result()
        n["asleep"] = False

    def log(s, n):
        return f"{s.dir}/logs/{n['name']}.log"

    def ready(s, n, wait=90):
        end = now() + wait
        while now() < end and n["p"].poll() is None:
            if s.ctl(n, "/v1/ready") is not None:
                return True
            time.sleep(0.1)
        return False

    def ctl(s, n, path, method="GET", timeout=10):
        try:
            c = json.load(open(n["dir"] + "/control.json"))
            h = http.client.HTTPConnection(urlsplit(c["url"]).netloc, timeout=timeout)
            h.request(method, path, headers={"Authorization": "Bearer " + c["token"]})
            r = h.getresponse()
            b = r.read()
            h.close()
            return b if r.status < 300 else None
        except (OSError, ValueError, http.client.HTTPException):
            return None

    def sleep(s, *ns):
        for n in ns:
            n["p"].send_signal(signal.SIGSTOP)
            n["asleep"] = True

    def wake(s, *ns):
        for n in ns:
            n["p"].send_signal(signal.SIGCONT)
            n["asleep"] = False

    def kill(s, *ns):
        for n in ns:
            n["p"].kill()
            n["p"].wait()
            n["p"] = None
            n["asleep"] = True

    def awake(s):
        return [n for n in s.hosts if not n["asleep"]]

    def died(s):
        return [(n["name"], n["p"].returncode) for n in s.nodes if n["p"] and n["p"].poll() is not None]

    def mem(s, n, field="VmRSS"):
        return int(re.search(field + r":\s+(\d+)", open(f"/proc/{n['p'].pid}/status").read()).group(1)) // 1024

    def cpu(s, ns=None):
        t = 0
        for n in ns or s.nodes:
            if n["p"] and n["p"].poll() is None:
                f = open(f"/proc/{n['p'].pid}/stat").read().split()
                t += int(f[13]) + int(f[14])
        return t / 100

    def copies(s):
        """{(upload, sequence): hosts with the file}, straight from the disks."""
        m = collections.defaultdict(list)
        for n in s.hosts:
            for root, _, fs in os.walk(n["dir"] + "/blocks"):
                for f in fs:
                    p = f.split("-")
                    if len(p) == 4:
                        m[p[2], p[3]].append(n)
        return m

    def close(s):
        for n in s.nodes:
            if n.get("p"):
                n["p"].kill()
                n["p"].wait()
        if os.environ.get("KR_OUT") and os.path.isdir(s.work + "/coop/logs"):
            os.makedirs(os.path.dirname(os.environ["KR_OUT"]) or ".", exist_ok=True)
            subprocess.run(["tar", "czf", os.environ["KR_OUT"] + ".logs.tgz", "-C", s.dir, "logs"])
        if s.isolated:
            subprocess.run(["umount", "-Rl", s.work], stderr=subprocess.DEVNULL)
        shutil.rmtree(s.work, ignore_errors=True)

    def sign(s, g, method, path, query=None, headers=None):
        host = urlsplit(s.gws[g]["s3_endpoint"]).netloc
        stamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(time.time() + s.gws[g].get("skew", 0)))
        scope = f"{stamp[:8]}/{s.env['AWS_REGION']}/s3/aws4_request"
        h = dict(
            sorted(
                {
                    "host": host,
                    "x-amz-content-sha256": "UNSIGNED-PAYLOAD",
                    "x-amz-date": stamp,
                    **(headers or {}),
                }.items()
            )
        )
        q = "&".join(f"{quote(k, safe='')}={quote(str(v), safe='')}" for k, v in sorted((query or {}).items()))
        names = ";".join(h)
        canon = "\n".join([method, quote(path), q, *(f"{k}:{v}" for k, v in h.items()), "", names, "UNSIGNED-PAYLOAD"])
        if scope not in s.keys:
            key = b"AWS4" + s.env["AWS_SECRET_ACCESS_KEY"].encode()
            for step in scope.split("/"):
                key = hmac.digest(key, step.encode(), "sha256")
            s.keys[scope] = key
        sig = hmac.digest(
            s.keys[scope],
            "\n".join(["AWS4-HMAC-SHA256", stamp, scope, hashlib.sha256(canon.encode()).hexdigest()]).encode(),
            "sha256",
        ).hex()
        h["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={s.env['AWS_ACCESS_KEY_ID']}/{scope}, SignedHeaders={names}, Signature={sig}"
        )
        return host, quote(path) + ("?" + q if q else ""), h

    def s3(s, g, method, path, body=b"", query=None, headers=None, timeout=70):
        """One request on a connection of its own, never retried. Status 0 is no whole answer."""
        host, url, h = s.sign(g, method, path, query, headers)
        c = http.client.HTTPConnection(host, timeout=timeout)
        began = False
        try:
            try:
                c.request(method, url, body, h)
            except (BrokenPipeError, ConnectionResetError):
                pass  # an early refusal may still be readable
            r = c.getresponse()
            began = True
            reply = Reply(r.status, r.read(), {k.lower(): v for k, v in r.getheaders()})
            if (
                reply.ok
                and method in ("PUT", "POST")
                and b"<Error>" in reply.body
                and b"DeleteResult" not in reply.body
            ):
                reply.status = 500
            return reply
        except (OSError, http.client.HTTPException) as e:
            return Reply(0, headers={"err": type(e).__name__}, cut=began)
        finally:
            c.close()

    def mb(s, b, g=0):
        for _ in range(10):
            r = s.s3(g, "PUT", "/" + b)
            if r.ok or r.status == 409:
                return
        raise SystemExit("cannot make a bucket: " + r.why)

    def list(s, g, b, prefix="", timeout=70):
        out, q = [], {"list-type": 2, "prefix": prefix}
        while True:
            r = s.s3(g, "GET", "/" + b, query=q, timeout=timeout)
            if not r.ok:
                return r, None
            out += [
                (k.decode(), re.search(rb"[0-9a-f]{32}(-\d+)?", rest).group(0).decode())
                for k, rest in re.findall(rb"<Key>(.*?)</Key>.*?<ETag>(.*?)</ETag>", r.body, re.S)
            ]
            t = re.search(rb"<NextContinuationToken>(.*?)<", r.body)
            if not t:
                return r, out
            q["continuation-token"] = t.group(1).decode()


POOL = os.urandom(1 << 20) * 24


def fresh(size):
    o = random.randrange(1 << 20)
    return os.urandom(16) + POOL[o : o + size - 16]


md5 = lambda b: hashlib.md5(b).hexdigest()


class History:
    """Records (kind, path, value, start, end, outcome, gateway). Every written value is unique, and named by its ETag."""

    def __init__(s, coop):
        s.c, s.ops, s.bad, s.sums, s.known, s.tally = (
            coop,
            [],
            [],
            {},
            collections.defaultdict(set),
            collections.Counter(),
        )

    def note(s, kind, path, value, t, r, g, ok=None):
        ok = r.ok if ok is None else ok
        s.ops.append((kind, path, value, t, now(), "ok" if ok else r.why, g))
        return r

    def count(s, op, r):
        s.tally[op, r.status] += 1

    def expect(s, path, tag, body):
        s.sums[tag] = (md5(body), len(body))
        b, k = path[1:].split("/", 1)
        s.known[b].add(k)

    def put(s, g, path, size, **kw):
        body = fresh(size)
        tag = md5(body)
        s.expect(path, tag, body)
        t = now()
        r = s.c.s3(g, "PUT", path, body, **kw)
        s.count("PUT", r)
        if r.ok and r.h["etag"].strip('"') != tag:
            s.bad.append(("wrong etag", path))
        return s.note("w", path, tag, t, r, g)

    def multipart(s, gs, path, parts=2, between=None):
        bodies = [fresh(5 << 20) for _ in range(parts - 1)] + [fresh(50_000)]
        tag = md5(b"".join(hashlib.md5(b).digest() for b in bodies)) + f"-{parts}"
        s.expect(path, tag, b"".join(bodies))
        r = s.c.s3(random.choice(gs), "POST", path, query={"uploads": ""})
        s.count("MPU-create", r)
        if not r.ok:
            return r
        u = r.tag("UploadId")
        for i, b in enumerate(bodies):
            r = s.c.s3(random.choice(gs), "PUT", path, b, {"uploadId": u, "partNumber": i + 1})
            s.count("MPU-part", r)
            if not r.ok:
                s.c.s3(random.choice(gs), "DELETE", path, query={"uploadId": u})
                return r
            if between:
                between()
        x = (
            "<CompleteMultipartUpload>"
            + "".join(
                f"<Part><PartNumber>{i + 1}</PartNumber><ETag>{md5(b)}</ETag></Part>" for i, b in enumerate(bodies)
            )
            + "</CompleteMultipartUpload>"
        )
        g, t = random.choice(gs), now()
        r = s.c.s3(g, "POST", path, x.encode(), {"uploadId": u})
        s.count("MPU-complete", r)
        return s.note("w", path, tag, t, r, g)

    def copy(s, g, src, dst):
        """dst must be a new key."""
        t = now()
        r = s.c.s3(g, "PUT", dst, headers={"x-amz-copy-source": src})
        s.count("COPY", r)
        if r.ok:
            tag = re.search(r"[0-9a-f]{32}(-\d+)?", r.tag("ETag")).group(0)
            if tag in s.sums:
                s.note("r", src, tag, t, r, g)
            else:
                s.sums[tag] = (tag, None)
            s.note("w", dst, tag, t, r, g)
            b, k = dst[1:].split("/", 1)
            s.known[b].add(k)
        return r

    def delete(s, g, path, **kw):
        t = now()
        r = s.c.s3(g, "DELETE", path, **kw)
        s.count("DELETE", r)
        return s.note("w", path, None, t, r, g)

    def get(s, g, path, method="GET", **kw):
        t = now()
        r = s.c.s3(g, method, path, **kw)
        s.count(method, r)
        tag = None
        if r.ok:
            tag = r.h["etag"].strip('"')
            want = s.sums.get(tag)
            if (
                not want
                or method == "GET"
                and md5(r.body) != want[0]
                or want[1] not in (None, int(r.h["content-length"]))
            ):
                s.bad.append(("wrong bytes", path, tag, len(r.body)))
        return s.note("r", path, tag, t, r, g, r.ok or r.status == 404)

    def list(s, g, b, prefix="", **kw):
        keys = [k for k in list(s.known[b]) if k.startswith(prefix)]
        t = now()
        r, got = s.c.list(g, b, prefix, **kw)
        s.count("LIST", r)
        e = now()
        if r.status == 404:
            s.bad.append(("bucket vanished", b))
        if got is not None:
            if any(x[0].encode() >= y[0].encode() for x, y in zip(got, got[1:])):
                s.bad.append(("listing out of order", b))
            got = dict(got)
            s.ops.extend(("l", f"/{b}/{k}", got.get(k), t, e, "ok", g) for k in keys)
        return r

    def live(s):
        """Keys with an acknowledged PUT and no DELETE that could be later."""
        put, gone = {}, {}
        for k, p, v, t, e, o, g in list(s.ops):
            if k == "w" and v and o == "ok":
                put[p] = max(put.get(p, 0), t)
            if k == "w" and not v:
                gone[p] = max(gone.get(p, 0), e if o == "ok" else INF)
        return [p for p in put if gone.get(p, -1) < put[p]]

    def check(s):
        """Each value lives from its first finish to its last start; two values whose spans force each other's order both ways are a violation."""
        bad, by = list(s.bad), collections.defaultdict(list)
        for o in list(s.ops):
            by[o[1]].append(o)
        for path, ops in by.items():
            span, began, dels = {}, {}, [(-INF, -INF)]
            for i, (k, _, v, t, e, o, g) in enumerate(ops):
                if k == "w":
                    e = e if o == "ok" else INF
                    if v is None:
                        dels.append((t, e))
                    span[v or i] = [e, t]
                    began[v or i] = t
            for k, _, v, t, e, o, g in ops:
                if k != "w" and o == "ok" and v:
                    if v not in span or began[v] > e:
                        bad.append(("value never written", path, v, t - T0))
                        continue
                    span[v] = [min(span[v][0], e), max(span[v][1], t)]
            order = sorted(span.items(), key=lambda x: x[1][0])
            fin = [x[1][0] for x in order]
            best, bestput = [], []
            for v, (f, st) in order:
                best.append(max(best[-1], (st, str(v))) if best else (st, str(v)))
                bestput.append(max(bestput[-1] if bestput else -INF, st if isinstance(v, str) else -INF))
            for i, (v, (f, st)) in enumerate(order):
                j = min(i, bisect.bisect_left(fin, st))
                if j and best[j - 1][0] > f:
                    bad.append(("stale or resurrected", path, best[j - 1][1], v, round(best[j - 1][0] - T0, 2)))
            dels.sort()
            starts = [d[0] for d in dels]
            ends = []
            for d in dels:
                ends.append(max(d[1], ends[-1] if ends else -INF))
            for k, _, v, t, e, o, g in ops:
                if k != "w" and o == "ok" and v is None:
                    j = bisect.bisect_left(fin, t)
                    if j and bestput[j - 1] > ends[bisect.bisect_left(starts, e) - 1]:
                        bad.append(("lost write", path, k, round(t - T0, 2)))
        if os.environ.get("KR_OUT"):
            import gzip

            with gzip.open(os.environ["KR_OUT"] + ".record.jsonl.gz", "wt", 1) as f:
                for o in list(s.ops):
                    f.write(json.dumps([*o[:3], round(o[3] - T0, 4), round(o[4] - T0, 4), *o[5:]]) + "\n")
        return bad

    def summary(s):
        say("requests", sum(s.tally.values()), dict(sorted(s.tally.items())))
        for why, n in collections.Counter(o[5] for o in s.ops if o[5] != "ok").most_common(8):
            say("  ", n, why)
        bad = s.check()
        say("violations", len(bad), bad[:8])
        say("died by themselves", s.c.died())
        return bad


class Load:
    def __init__(s, n, step, pause=0):
        s.on = True

        def run(i):
            while s.on:
                step(i)
                time.sleep(pause)

        s.ts = [threading.Thread(target=run, args=(i,), daemon=True) for i in range(n)]
        for t in s.ts:
            t.start()

    def stop(s):
        s.on = False
        for t in s.ts:
            t.join()


def finish(holds, figure):
    print(figure, flush=True)
    sys.exit(0 if holds else 1)
