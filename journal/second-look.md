Packages: index, object. Release: 0.2. Status: current.

# A second look at the changes after 0.1

Each fault was found by reading, and shown by a test before it was mended.

| Fault | Why the first tests missed it |
|---|---|
| Seats that returned after a rescue replaced a write acknowledged since | They were one write ahead, and equal counters were refused. Two ahead won. Generations now decide. |
| Any ranked host could stall a seat change, or use up a name's counters, with an offer | Offers shared catch-up's lock and trust, which had been for seats only. |
| A guest's padded deletions could leave no room for its revocation | The quota's tests had one writer. |
| An index file that had lost its end opened, with a stored size past its mapping | Harmless until pages were given up by that size. The test cut the file so short that it never opened. |
| Blocks fetched ahead lay outside `cache_mb` | The audit reads a metric that left them out. |
| With four of 15 homes awake, seats stopped moving in 6 runs of 12, where 0.1 passed 6 of 6 | The same honest scenario had not been run on both versions. |

New ways of mending also hid old faults from their tests: three passed with their guards removed. Run `-guards` after adding one.

Suspected wrongly: that a block of a future generation could condemn an honest upload (upload ids are bound to their writer), and that
a cooperative with no room anywhere could neither collect nor restart (`TestSeatsStillChangeWhenNoHostHasRoom`).
