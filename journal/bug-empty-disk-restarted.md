# An emptied disk let given-up seats serve, if its node was restarted

**Found by** a model tester of the index's later fixes, on real processes, in 2 runs of 2.

**How it showed.** Five homes of one laptop each. Two of the evening's three seats stay shut, members rescue, and a new value is acknowledged.
One night, while two of the rescue's holders sleep, the third starts with an empty index, is stopped after 5 s and starts again. The two given-up laptops are opened.
A GET returns the old value, and a PUT gets 200 and is gone in the morning. Without the restart both get 503.

**Cause.** The fence [allows for one emptied disk](bug-sibling-unfences.md), but knew such a disk only by its having seen a single run. In its second run the host, which had learnt nothing, counted as the third home of five.

**Test.** `TestAnEmptiedDiskClearsNoGivenUpSeatAfterARestart`.

**Tried.** A mark in the index file, stored with its first run and removed once the host is sure of a partition. The test passed, and the tester's script got 503 at night in 2 runs of 2.
But in one of them, on a heavily loaded machine, the morning's GET still gave the old value after about 50 s. The reason is not known, so the change was left out.

**Still open.** Start an emptied laptop, and switch given-up ones on again, by day.
