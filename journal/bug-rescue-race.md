Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# Seats that returned during a rescue left two branches

**Found by** a model reviewer of the index, in simulation.

**How it showed.** With 42 homes, the old majority came back just after the named hosts had taken the plan. Ten minutes later four hosts had the old epoch and five the new, and some gateways answered 503.

**Cause.** Each host decides by itself whether the partition is stuck, and hosts never went back to a lower epoch. Those that asked after the return refused for good, and the others were lost to the partition.

**Fix.** A rescue now ends one way on all hosts. Its first epoch, which serves nothing, may not be ended until most near homes hold it. A host follows it without asking whether the partition is stuck
once most homes hold it, or enough of its own seats that one must be honest. Otherwise its holders ask again every 15 s, and go back to the old branch if that is backed and can carry on. One that has a seat there
counts as an empty disk, since it has forgotten its promises.

**Test.** `TestSeatsThatReturnDuringARescueLeaveOnePartition`, with 7, 12 and 42 homes and one to five hosts that have taken the plan.

**What failed.** Waiving only the test for being stuck left the 42 homes split: the returned seats also made the plan's seats look badly ranked. Abandoning a rescue only when two of its seats refused left
three of four holders, who ended its epoch among themselves and could then neither serve nor go back.
