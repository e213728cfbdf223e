"""Two devices of 0.5 and an upgraded one change the hold and the tags of one locked version. The first two get 503.
In the control the third runs 0.5 too. KEYROUTE_05 names that release."""

from concurrent.futures import ThreadPoolExecutor

from ops import *

old = os.environ["KEYROUTE_05"]
c = Town("holds", 22000, 3, program=old)
c.up(*c.hosts, "k0")
for name in "second", "third":
    c.second_device("k0", name)
    c.up(name)
c.program = NEW
for name in [*c.hosts] + ([] if "control" in sys.argv else ["third"]):
    c.stop(name)
    c.up(name)
clients = [c.s3(name) for name in ("k0", "second", "third")]
until(lambda: clients[0].create_bucket(Bucket="work", ObjectLockEnabledForBucket=True))
stored = until(lambda: clients[0].put_object(Bucket="work", Key="k", Body=b"x"))
version = dict(Bucket="work", Key="k", VersionId=stored["VersionId"])
for client in clients:
    until(lambda: client.put_object_legal_hold(**version, LegalHold=dict(Status="ON")))
end, refusals = time.time() + 60, []


def change(writer: int) -> None:
    client = clients[writer % 3]
    while time.time() < end and not refusals:
        try:
            if writer < 3:
                client.put_object_legal_hold(**version, LegalHold=dict(Status=random.choice(["ON", "OFF"])))
            else:
                client.put_object_tagging(**version, Tagging=dict(TagSet=[dict(Key="t", Value=str(time.time()))]))
        except botocore.exceptions.ClientError as e:
            if client is not clients[2]:
                refusals.append(f"{code(e)}: {e.response['Error']['Message']}")


list(ThreadPoolExecutor(6).map(change, range(6)))
finish(not refusals, f"the devices of 0.5 got {refusals} after {time.time() - end + 60:.0f} s")
