# `status` said for five minutes that laptops were catching up

**Open. Found** by a model tester of the core, on real processes. Three of twelve laptops slept while another restarted. After they woke, no seat changed, but `status` withheld its all-clear for 300 to 330 s.

**Cause.** In a simulation only the former sleepers report it, for 91 of 128 empty partitions after 80 s, and for none after 320 s. By reading, each still has an epoch that names the restarted laptop's earlier run, and checks empty partitions only seldom.

**Fix.** None was tried. No request fails, and the answer errs on the safe side.

**Test.** `TestNobodyIsSaidToCatchUpOnceASleepersEmptyPartitionHasNewSeats` is expected to fail. It passes if nobody sleeps.
