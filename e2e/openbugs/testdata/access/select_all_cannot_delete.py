"""In a folder of 16,000 photos, Ctrl-A and Delete on the page give "malformed request: http: request body too large".
The control has 1,000. Needs chromium."""

from browser import *
from concurrent.futures import ThreadPoolExecutor


def test(c, control):
    page = Page(c, "k0")
    page.make("photos")
    n = 1000 if control else 16000
    folder = "Camera uploads from the old phone"
    list(
        ThreadPoolExecutor(48).map(
            lambda i: until(lambda: page.store("photos", f"{folder}/PXL_20260101_{i:09}.PORTRAIT.dng", b"", True)),
            range(n),
        )
    )
    b = Browser(page.ask("page/link"))
    b.click("photos")
    b.await_text(folder)
    time.sleep(1)
    b.press("Home")
    b.press("Enter")
    until(lambda: b.text(".count").strip() == f"{n:,} items")
    b.press("a", ctrl=True)
    b.await_text(f"{n:,} selected")
    b.press("Delete")
    end = time.time() + 30  # a plan may take long; the refusal comes at once
    while time.time() < end and not b.text("dialog"):
        if lines := [l for l in b.text().split("\n") if "alformed" in l]:
            finish(False, "the page says: " + lines[0])
        time.sleep(0.3)
    finish(True, " ".join(b.text("dialog").split()) or "not refused")


run(test)
