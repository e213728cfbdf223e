Packages: index. Release: 0.6. Status: current.

# After a power cut, three homes waited for the laptop that was behind

A model tester of the index found it.

**How it showed.** One laptop of three is off during a large upload, and later all three start. Even reads got 503 until the third had copied 45 MB of records, which took 108 s at 2 Mbit/s.

**Cause.** A change of seats first has every planned seat copy the records, as if the old epoch still served. It gave up on a laggard only if three seats were left.

**Fix.** The other two go on, and keep the third as they would a sleeper. Its disk is still merged and still counts for the quorum, but it serves nothing until a later change has given it the records.
No quorum, call or format has changed. Three more ways led to the same wait:

- The laggard was the first seat, and the others left the change to it. They no longer do, once the epoch has stopped serving.
- A second seat froze the epoch while the first was waiting for the copy. It now proposes itself.
- After five rounds of copying, a change froze the epoch for the rest of the copy. It now tries again later.

**Cost.** Until the copy ends, the bucket needs both other laptops, and begins no generation for up to three days.

**Test.** `laggard_test.go` in `internal/index`. The tester's script got its first answer after 1 s.
