Packages: upgrade. Release: 0.6. Status: open.

# A lid that closes while another laptop upgrades stops a bucket

**Open.** **Found by** a model reviewer of the manual, which admitted it.

**How it shows.** Among three homes, one laptop restarts for an upgrade, and a second sleeps. A PUT gets 503, and nothing is lost.

**Cause.** A laptop asks who is awake before it restarts, but nobody can promise to stay awake.

**Not built.** A turn that allows for one more lid would never come among three homes.

**Test.** `TestOneLidMayCloseWhileAnotherLaptopRestarts` is the expected failure, on real processes.
