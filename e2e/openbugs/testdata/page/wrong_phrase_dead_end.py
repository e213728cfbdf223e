"""`recover` is given a phrase with one wrong word that passes the checksum. The device then waits for votes that nobody can cast, neither
status nor the page's call points to the phrase, and `recover` refuses the right phrase. The control's wrong word fails the checksum."""

from common import *


def test():
    c = serving()
    mb(c.s3("k0"), "photos")
    ticket, listen = c.run("k0", "ticket", show=False), c.address()
    c.s3port["new"] = c.address()
    right = open(c.dir + "/k0.phrase").read().split()  # it follows from the plan's seed
    wrong = list(right)
    wrong[right.index("friend")] = "zoo" if CONTROL else "trend"

    def set_up(words):
        write(WORK + "/phrase", " ".join(words).encode())
        return c.run(
            "new",
            "recover",
            "--device",
            "new",
            "--listen",
            listen,
            "--s3",
            c.s3port["new"],
            "--no-s3-tls",
            "--phrase-file",
            WORK + "/phrase",
            ticket,
        )

    assert ("is damaged" in set_up(wrong)) == CONTROL
    if c.rc == 0:
        c.start("new")
        until(lambda: ask(c, "new", "stage"))
        time.sleep(45)
        stage = ask(c, "new", "stage")
        say("the page is told", stage)
        told = c.run("new", "status")
        c.run("new", "doctor")
        c.run("k0", "members")
        say("code.txt exists:", os.path.exists(c.dir + "/new/code.txt"))
        if "phrase" in told and "code.txt" not in told:
            finish(True, "status points to the phrase")
        c.stop("new")
    set_up(right)
    if c.rc:
        assert not CONTROL
        finish(False, "the device waits for votes, and the right phrase is refused")
    c.local("new")
    c.start("new")
    c.ready("new")
    finish(
        [b["Name"] for b in until(client(c, "new").list_buckets)["Buckets"]] == ["photos"],
        "the right phrase is taken in the same directory",
    )


main(test)
