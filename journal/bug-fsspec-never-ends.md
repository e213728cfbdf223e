Packages: s3. Release: 0.4. Status: open.

# Python's s3fs barely progresses on a slow line

**Not fixed.** The manual [gives the setting](../docs/members/s3.md#faults-of-clients) that ends it. **Found by** a model tester of the clients.

**How it shows.** With its defaults, fsspec's s3fs 2026.9 stored 2 of 12 files of 8 MB in 700 s at 5 Mbit/s, and 170 PUTs were cut off. It never claimed success. With a read time-out of 60 s all were stored in 175 s.

**Cause.** It waits 15 s for a byte, and signs of life come every 22 s.

**Why it stays.** Faster signs were not tried. An interim answer has its status after 12 of them, and botocore [spins](bug-interim-spins.md) if the stream ends after that, so the gap also sets how long the aws cli can be held.
This client is built on botocore. A shorter gap would change how the most used clients wait, to mend a failure that loses nothing.

**Test.** `TestAClientThatWaitsFifteenSecondsHearsSomething` is the expected failure.
