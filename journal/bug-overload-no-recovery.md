Packages: index. Release: 0.6. Status: open.

# After an overload, requests still failed a minute later

**Open. Found** in [a run of the lab](peak-recovery.md#not-mended) on six machines. Changes of seats [now go first](bug-quick-bedtime.md) at the store, and an [overloaded bucket sheds load](overloaded-bucket.md), which ended a collapse like it in a simulation. But that run has not been repeated.

**Test.** None, as one try on real processes did not show it. Nine homes and four gateways shared two cores with 524 clients. Four homes were paused for 20 s, and then four others.
Ten seconds after that, 500 of the clients stopped.

| Requests that began | Failed |
|---|---|
| Before the last homes woke | 3,518 of 9,004 |
| In the next 10 s | 105 of 1,452 |
| In the 70 s after that | 0 of 6,474 |

The lab's run had a thousand nodes, and kept its load up. So this does not show that the bug has ended.
