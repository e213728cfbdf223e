"""Shows against Garage that `aws s3 sync` between buckets skips some overwrites, and so that this is not Keyroute's fault.

It needs garage, aws and boto3. Run it as root, in a network of its own:

    unshare -n sh -c 'ip link set lo up; python3 e2e/testdata/against_garage.py'
"""

import contextlib
import http.client
import os
import pathlib
import subprocess
import tempfile
import time

import boto3
from botocore.config import Config

HOST, KEY, SECRET = "127.0.0.1:9100", "GK" + "1" * 24, "2" * 64
URL, SIZE = "http://" + HOST, 4 << 20
folder = tempfile.TemporaryDirectory()
settings = pathlib.Path(folder.name, "garage.toml")
settings.write_text(f"""
metadata_dir = "{folder.name}/meta"
data_dir = "{folder.name}/data"
replication_factor = 1
rpc_bind_addr = "127.0.0.1:9101"
rpc_public_addr = "127.0.0.1:9101"
rpc_secret = "{SECRET}"
[s3_api]
s3_region = "us-east-1"
api_bind_addr = "{HOST}"
""")
os.environ |= {"AWS_ACCESS_KEY_ID": KEY, "AWS_SECRET_ACCESS_KEY": SECRET, "AWS_DEFAULT_REGION": "us-east-1"}
os.environ |= {"AWS_EC2_METADATA_DISABLED": "true", "HOME": folder.name, "GARAGE_CONFIG_FILE": str(settings)}
s3 = boto3.client("s3", endpoint_url=URL, config=Config(signature_version="s3v4"))


def garage(*line):
    return subprocess.run(["garage", *line], capture_output=True, text=True, check=True).stdout


def set_up():
    for _ in range(100):
        with contextlib.suppress(subprocess.CalledProcessError):
            garage("status")
            break
        time.sleep(0.3)
    garage("layout", "assign", "-z", "here", "-c", "1G", garage("node", "id", "-q").split("@")[0])
    garage("layout", "apply", "--version", "1")
    garage("key", "import", "--yes", KEY, SECRET)
    garage("key", "allow", "--create-bucket", KEY)
    for bucket in "live", "mirror":
        s3.create_bucket(Bucket=bucket)


def sync():
    line = ["aws", "--endpoint-url", URL, "s3", "sync", "s3://live", "s3://mirror"]
    return subprocess.run(line, capture_output=True).returncode


def overwrite(key, meanwhile):
    url = s3.generate_presigned_url("put_object", {"Bucket": "live", "Key": key})
    with contextlib.closing(http.client.HTTPConnection(HOST)) as upload:
        upload.request("PUT", url.removeprefix(URL), b"n" * (SIZE - 1), {"Content-Length": str(SIZE)})
        time.sleep(2)
        meanwhile()
        time.sleep(2)
        upload.send(b"n")
        assert upload.getresponse().status == 200


def show(when, key):
    code = sync()
    live, mirror = (s3.get_object(Bucket=bucket, Key=key)["Body"].read() for bucket in ("live", "mirror"))
    print(
        f"overwritten {when} a sync: the next exits with {code}, and the mirror is",
        "right" if live == mirror else "old",
    )


with subprocess.Popen(["garage", "server"], stderr=subprocess.DEVNULL) as server:
    try:
        set_up()
        s3.put_object(Bucket="live", Key="after", Body=b"o" * SIZE)
        sync()
        time.sleep(2)
        overwrite("after", lambda: None)
        show("after", "after")

        s3.put_object(Bucket="live", Key="during", Body=b"o" * SIZE)
        overwrite("during", sync)
        show("during", "during")
    finally:
        server.kill()
