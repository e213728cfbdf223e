Packages: index. Release: 0.6. Status: current.

# The seats of an empty partition waited two minutes for each other

**Found** by a model fixer, in 1 of about 1,200 runs of seed 6 of `TestChurn`. It was not shown on real processes.

**Cause.** The one sure seat had no records, and wrongly believed the epoch void. So it took the last turn to propose, and in an empty partition each turn lasts a minute. The unsure seat knew better, and left the change to it. A request would have shortened the wait.

**Fix.** An empty partition with an unsure seat counts as exposed, and its turns last 3 s.

**Cost.** None that was seen. A seat is unsure only if some host has records.

**Test.** `TestSeatsOfAnEmptyPartitionDoNotWaitLongForEachOther` failed 10 runs of 10 without the fix, and none of 50 with it.
