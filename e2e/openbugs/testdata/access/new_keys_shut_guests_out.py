"""A bucket is shared with everyone. "Change my keys" on the page says that its guests are about to get the new keys.
They get 403 instead, and the page says nothing of a new code. The control shares by name. Needs chromium."""

from browser import *
import re


def test(c, control):
    owner, guest = Page(c, "k0"), Page(c, "k1")
    owner.make("photos")
    owner.store("photos", "a.txt", b"a")
    name = guest.accept(owner.share("photos", "k1" if control else None))
    assert guest.fetch(name, "a.txt") == b"a"
    b = Browser(owner.ask("page/link"))
    b.click("Devices")
    b.click("Change my keys")
    b.await_text("Change your keys?")
    told = b.text("dialog")
    b.js(f'document.querySelector("dialog textarea").value = {json.dumps(phrase(c, "k0"))}')
    b.click("Change them")
    b.await_text("Are these your guests?")
    told += "\n" + b.text("dialog")
    b.click("Yes, they are")
    time.sleep(3)
    after = b.text()
    time.sleep(10)
    say("the page said:", " ".join(told.split()))
    got = tried(lambda: guest.fetch(name, "a.txt"))
    finish(
        got == b"a" or bool(re.search(r"(new|another) code|keyroute-share-", told + after)),
        f"the guest now gets: {got}",
    )


run(test, ("k0", "k1"))
