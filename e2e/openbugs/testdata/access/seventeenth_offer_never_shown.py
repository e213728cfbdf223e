"""An owner shares 17 buckets with one member, one after another, and the member accepts each from their page.
The 17th is never offered there, and sharing it again does not help. The control shares 16."""

from desk import *


def test(c, control):
    owner, guest = Page(c, "k0"), Page(c, "k1")

    def offered(b):
        return [o for o in guest.ask("offers") or [] if o["bucket"] == b]

    def comes(b):
        time.sleep(1.5)  # the guest does not look in the very same moment
        for _ in range(20):
            if o := offered(b):
                return o[0]
            time.sleep(1)

    for i in range(1, 17 if control else 18):
        b = f"album-{i:02}"
        owner.make(b)
        owner.share(b, "k1")
        o = comes(b)
        if not o:
            say(b, "is not offered; sharing it again")
            owner.share(b, "k1")
            o = comes(b)
            finish(
                False,
                f"{b} is shared, but the guest's page does not offer it; after sharing again: {'offered' if o else 'still not offered'}",
            )
        guest.accept(o["code"])
    finish(True, "every bucket was offered")


run(test, ("k0", "k1"))
