Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# An emptied disk let given-up seats serve, if its node was restarted

**Found by** a model tester of the index's later fixes, on real processes, in 2 runs of 2.

**How it showed.** Five homes of one laptop each. Two of the evening's three seats stay shut, members rescue, and a new value is acknowledged.
One night, while two of the rescue's holders sleep, the third starts with an empty index, is stopped after 5 s and starts again. The two given-up laptops are opened.
A GET returns the old value, and a PUT gets 200 and is gone in the morning. Without the restart both get 503.

**Cause.** The fence [allows for one emptied disk](bug-sibling-unfences.md), but knew such a disk only by its having seen a single run. In its second run the host, which had learnt nothing, counted as the third home of five.

It also stopped allowing for that disk in every partition, once its host was sure of any one.

**Fix.** The commit that stores a file's first run also marks every partition as forgotten, and so does the mending of a file that is found damaged at a start. A mark goes only once the host has caught up with that
partition's rescues, by the rules for a seat in doubt, whether or not it has a seat there. The half must hold without any one marked host.

**Tests.** `TestAnEmptiedDiskClearsNoGivenUpSeat` and `TestAnEmptiedDiskClearsNoGivenUpSeatAfterARestart`.

**Cost.** A few more commits in a disk's life. A new or emptied host asks about the partitions in which it is ranked among the first 15 homes, and not only about its seats. `index.muster` answers with 128 bytes more until then.

**What failed.** One mark for the whole file. It gave 503 at night, but once, on a loaded machine, the old value in the morning. The tests now play that morning, and fail with that version: the emptied host becomes sure
of a partition that had no rescue, and so counts again. The given-up seats then have their half. They hear of the rescue, but wait only 30 s for the hearing that would make them believe it. That run was not repeated on real processes, where one more run with that version passed.
