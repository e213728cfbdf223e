"""Shows the clients' faults of docs/limits.md against MinIO, and so that they are not Keyroute's.

It needs minio, aws, s3cmd, s5cmd, s3fs and boto3. Run it as root, in a network of its own:

    unshare -n sh -c 'ip link set lo up; python3 e2e/testdata/against_minio.py'

With the argument `sync`, it shows only the faults of `aws s3 sync`, which need neither s3cmd, s5cmd nor s3fs.
"""

import contextlib
import http.client
import os
import pathlib
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

HOST, RELAY = "127.0.0.1:9100", ("127.0.0.1", 9101)
URL, USER, SECRET = "http://" + HOST, "testuser", "testsecret"
folder = tempfile.TemporaryDirectory()
work = pathlib.Path(folder.name)
os.environ |= {"AWS_ACCESS_KEY_ID": USER, "AWS_SECRET_ACCESS_KEY": SECRET, "AWS_DEFAULT_REGION": "us-east-1"}
os.environ |= {"MINIO_ROOT_USER": USER, "MINIO_ROOT_PASSWORD": SECRET, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
os.environ |= {"AWS_EC2_METADATA_DISABLED": "true", "HOME": folder.name}


def client(url=URL, tries=1):
    return boto3.client("s3", endpoint_url=url, config=Config(retries={"total_max_attempts": tries}))


def run(*line):
    done = subprocess.run(line, capture_output=True, text=True)
    return done.returncode, done.stdout + done.stderr


def read(key):
    try:
        return client().get_object(Bucket="box", Key=key)["Body"].read()
    except ClientError as error:
        return error.response["Error"]["Code"]


def store(key, body):
    client().put_object(Bucket="box", Key=key, Body=body)


@contextlib.contextmanager
def minio(**settings):
    line = ["minio", "server", "--address", HOST, work / "data"]
    server = subprocess.Popen(line, env=os.environ | settings, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        for _ in range(100):
            with contextlib.suppress(BotoCoreError, ClientError):
                client().list_buckets()
                break
            time.sleep(0.3)
        yield server
    finally:
        server.kill()
        server.wait()


def silent_timeout():
    (work / "file").write_bytes(os.urandom(7_000_000))
    with minio() as server:
        client().create_bucket(Bucket="box")
        server.send_signal(signal.SIGSTOP)
        impatient = ["aws", "--endpoint-url", URL, "--cli-read-timeout", "1", "--cli-connect-timeout", "1"]
        said = run(*impatient, "s3", "cp", "--no-progress", work / "file", "s3://box/")
    with minio():
        print("silent-timeout: the cli ends with", said, "and the object is", read("file"))


def move_onto_itself():
    store("folder/file", b"the only copy")
    s3cmd = ["s3cmd", "--host", HOST, "--host-bucket", HOST, "--no-ssl", "--access_key", USER, "--secret_key", SECRET]
    code, _ = run(*s3cmd, "mv", "--add-header", "Cache-Control:no-cache", "s3://box/folder/file", "s3://box/folder/")
    print("clients-own-faults: s3cmd mv exits with", code, "and the object is", read("folder/file"))


def shorten():
    store("letter", b"Dear Bob, all is well")
    (work / "mount").mkdir()
    options = f"url={URL},use_path_request_style"
    keys = {"AWSACCESSKEYID": USER, "AWSSECRETACCESSKEY": SECRET}
    subprocess.run(["s3fs", "box", work / "mount", "-o", options], env=os.environ | keys, check=True)
    try:
        os.truncate(work / "mount/letter", 8)
    finally:
        run("fusermount", "-u", work / "mount")
    print("clients-own-faults: a file that s3fs has shortened holds", read("letter"))


def drop_first_answer(listener):
    dropped = threading.Event()

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if b"200 OK" in data and not dropped.is_set():
                    dropped.set()
                    return sink.shutdown(socket.SHUT_RDWR)
                sink.sendall(data)

    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", 9100))
        for ends in (near, far), (far, near):
            threading.Thread(target=pump, args=ends, daemon=True).start()


def unmarked_retry():
    threading.Thread(target=drop_first_answer, args=[socket.create_server(RELAY)], daemon=True).start()
    s3 = client("http://%s:%d" % RELAY, tries=3)

    def unmark(request, **_):
        for name in "amz-sdk-invocation-id", "amz-sdk-request":
            request.headers.pop(name, None)

    s3.meta.events.register("before-send", unmark)
    try:
        s3.put_object(Bucket="box", Key="lock", Body=b"mine", IfNoneMatch="*")
        answer = "success"
    except ClientError as error:
        answer = error.response["Error"]["Code"]
    print("unmarked-retry: the writer is told", answer, "and the object is", read("lock"))


def crowd():
    def flood(s3):
        while True:
            with contextlib.suppress(BotoCoreError, ClientError):
                body = s3.get_object(Bucket="box", Key="large")["Body"]
                time.sleep(20)
                body.close()
            time.sleep(0.05)

    (work / "up").mkdir()
    for i in range(20):
        (work / f"up/{i}").write_text("x")
        store(f"mirrored/{i}", b"x")
    store("large", os.urandom(40 << 20))
    mirror = ["s5cmd", "--endpoint-url", URL, "-r", "1", "sync", "--delete", "s3://box/mirrored/*", f"{work}/copy/"]
    run(*mirror)
    before = len(os.listdir(work / "copy"))
    for _ in range(6):
        threading.Thread(target=flood, args=[client()], daemon=True).start()
    time.sleep(3)
    code, said = run("aws", "--endpoint-url", URL, "s3", "cp", "--recursive", work / "up", "s3://box/up/")
    print("crowded-gateway: the cli exits with", code, "and has not stored", said.count("upload failed"), "of 20")
    code, _ = run(*mirror)
    print("clients-own-faults: s5cmd exits with", code, "and leaves", len(os.listdir(work / "copy")), "of", before)


def sync_by_dates():
    def sync(source, target):
        return run("aws", "--endpoint-url", URL, "s3", "sync", source, target)[0]

    def save(text, slow_by):
        (work / "papers/total").write_text(text)
        os.utime(work / "papers/total", (time.time() - slow_by,) * 2)

    (work / "papers").mkdir()
    for text in "old", "new":
        save(text, slow_by=600)
        code = sync(work / "papers", "s3://box/papers")
    print("sync-goes-by-dates: from a slow clock, sync exits with", code, "and the object is", read("papers/total"))

    def while_sending(key, meanwhile):
        url = client().generate_presigned_url("put_object", {"Bucket": "box", "Key": key})
        with contextlib.closing(http.client.HTTPConnection(HOST)) as upload:
            upload.request("PUT", url.removeprefix(URL), b"ne", {"Content-Length": "3"})
            time.sleep(2)
            meanwhile()
            time.sleep(2)
            upload.send(b"w")
            assert upload.getresponse().status == 200

    while_sending("papers/total", lambda: save("end", slow_by=0))
    code = sync(work / "papers", "s3://box/papers")
    print("sync-goes-by-dates: edited to 'end' during a PUT, sync exits with", code, "and stores", read("papers/total"))

    store("live/total", b"old")
    while_sending("live/total", lambda: sync("s3://box/live", "s3://box/mirror"))
    code = sync("s3://box/live", "s3://box/mirror")
    print("sync-goes-by-dates: mirrored during a PUT of 'new', sync exits with", code, "and has", read("mirror/total"))


if sys.argv[1:] == ["sync"]:
    with minio():
        client().create_bucket(Bucket="box")
        sync_by_dates()
    sys.exit()
silent_timeout()
with minio():
    move_onto_itself()
    shorten()
    unmarked_retry()
    sync_by_dates()
with minio(MINIO_API_REQUESTS_MAX="2", MINIO_API_REQUESTS_DEADLINE="100ms"):
    crowd()
