"""Every laptop loses the blocks of one object among 21. `status --all` says to store it again, and neither its text nor its JSON names it.
The control removes no block."""

from common import *


def test():
    c = serving()
    s3 = c.s3("k0")
    mb(s3, "photos")

    def settled():
        until(lambda: list(c.copies(c.hosts)) == [3])
        return blocks(c, "h0")

    for i in range(20):
        s3.put_object(Bucket="photos", Key=f"other-{i}.jpg", Body=body(str(i), 200_000))
    others = settled()
    s3.put_object(Bucket="photos", Key="wedding.jpg", Body=body("wedding", 2 << 20))
    its = settled() - others
    assert its
    c.stop(*c.hosts, "k0")
    for h in () if CONTROL else c.hosts:
        for f in files(f"{c.dir}/{h}/blocks"):
            if os.path.basename(f) in its:
                os.remove(f"{c.dir}/{h}/blocks/{f}")
    c.start(*c.hosts, "k0")
    c.ready(*c.hosts, "k0")

    def report():
        out = c.run("k0", "status", "--all", "--json", show=False)
        data = json.JSONDecoder().raw_decode(out)[0]["data"]
        return (data["in_three_homes"], data.get("missing", 0)) == ((21, 0) if CONTROL else (20, 1)) and out

    as_json = until(report)
    text = c.run("k0", "status", "--all")
    if CONTROL:
        finish("wedding.jpg" not in text, "nothing is lost, and nothing is named")
    say(
        "HEAD gives",
        s3.head_object(Bucket="photos", Key="wedding.jpg")["ResponseMetadata"]["HTTPStatusCode"],
        "and GET",
        readall(s3, "photos", {"wedding.jpg": 2 << 20}),
    )
    say(
        "doctor names it:",
        "wedding" in c.run("k0", "doctor", show=False),
        "; notices:",
        "wedding" in c.run("k0", "notices", show=False),
    )
    finish(
        "wedding.jpg" in text,
        f"the lost object is named in the text: {'wedding.jpg' in text}, and in the JSON: {'wedding.jpg' in as_json}",
    )


main(test)
