Packages: index. Release: 0.6. Status: current.

# `status` said for five minutes that laptops were catching up

**Fixed. Found** by a model tester of the core, on real processes. Three of twelve laptops slept while another restarted. After they woke, no seat changed, but `status` withheld its all-clear for 300 to 330 s.

**Cause.** In a simulation only the former sleepers report it, for 91 of 128 empty partitions after 80 s, and for none after 320 s. By reading, each still has an epoch that names the restarted laptop's earlier run, and checks empty partitions only seldom.

**Fix.** A laptop checks its empty partitions as it wakes. It also checks a partition for as long as it believes that a restarted seat waits to be seated again, since a laptop that was only cut off never wakes.

Each rule was tried in that simulation, once. The figures are the partitions that the three laptops reported, looked at every 10 s after their return.

| Rules | After a sleep | After being cut off |
|---|---|---|
| Only at waking | Not run | Up to 78, and 5 after 130 s |
| Only while a seat seems to wait | Up to 64, from 60 to 100 s | As with both, as nobody wakes |
| Both | None | Up to 21, and none from 30 s |

The second rule alone was the first guess. But a sleeper hears of the restart only after a minute, and then reports it until its next check.

**Cost.** One call to each fellow seat after a sleep, and one every 15 s while a restarted seat waits for a change that is possible.

**Test.** `TestNobodyIsSaidToCatchUpOnceASleepersEmptyPartitionHasNewSeats`.

**With eight seats** the test failed on most seeds. Laptops that had been cut off together checked each other, which counted as a check, and heard of the restart just before the test looked. In an empty partition, a fellow seat's check now counts for nothing. A restart that is heard of late calls for checks at once.
