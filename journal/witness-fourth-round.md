Packages: check. Release: 0.4. Status: replaced by [the one checker](one-checker.md).

# The witness on the fixes of 0.4

Every part of `lab/witness/check.sh`, on four to thirteen cores of a machine that other tests kept busy. Fixes were still being made, so the commits differ.

| Part | Seed | Commit | Requests | Outcome |
|---|---|---|---|---|
| 0 | 101 | 922e64a | 23,443 | held |
| 1 | 100 | 10a881e | 28,234 | held |
| 2 | 100 | 8f66522 | 20,900 | held |
| 3 | 101 | 8f66522 | 37,155 | **failed** |
| 3 | 101 | a56c32d | 34,791 | held |
| 4 | 101 | 1b89891 | 33,676 | held |
| 5 | 101 | 1b89891 | 27,888 | held |
| 6 | 100 | 10a881e | 24,523 | held |
| 7 | 101 | 10a881e | 33,236 | held |
| 8 | 100 | 8f66522 | 38,231 | held |
| 9 | 100 | a56c32d | 27,199 | held |
| 10 | 100 | a56c32d | 27,883 | held |
| 11 | 100 | a56c32d | 34,096 | **failed** |
| 11 | 100 | 1b89891 | 23,124 | held |
| 12 | 100 | 1b89891 | 34,759 | held |
| 13 | 100 | a56c32d | 29,076 | held |
| 14 | 100 | 8f66522 | 16,545 | held |
| 15 | 100 | 8f66522 | 13,075 | held |
| 16 | 100 | 8f66522 | 6,851 | held |
| 17 | 100 | 922e64a | 3,975 | held |
| 18 | 101 | 922e64a | 6,720 | held |
| 19 | 100 | 922e64a | 44,058 | held |

**Part 3** had two copies that ended with a broken connection after 21 and 23 s. Since [the fix for `mc mv`](bug-mc-mv-loses-file.md) that is how a slow copy fails, after an `Error` element, and the witness's client did not know.
It had not kept those bodies, so this cause is inferred. It now reads the element, and a break without one is still a finding. [A second reader](changed-tests.md) checked that.

**Part 11**, `growth`, refused 39 of 34,096 requests, with 50 hosts on five cores that were 98% busy and shared with a full test run. With thirteen cores, 24% busy, and the fix of
[starved-founding](bug-starved-founding.md), it refused none. The two changes were not tried apart.

The full size was not run.
