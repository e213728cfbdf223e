Packages: index, status. Release: 0.4. Status: current.

# Neither status nor doctor said that buckets waited for a rescue

**Found by** model testers of the commands and of power cuts.

**How it showed.** Every bucket answered 503 while `status` said "Nothing to repair". After a first fix it named a lost seat beside restarted ones, but nothing if a seat's disk was full,
if most or all seats were silent, if disks had been emptied, or if a parked partition's carriers were gone. `doctor` said nothing of any of these.

**Cause.** The proposer, the hosts' check of a rescue, `keyroute rescue` and `status` each worked out for themselves whether a partition could go on.

**Fix.** All four call `seat.Config.Prospect`, which says that an epoch can end, or which silent laptops and failing disks it waits for, or that only a rescue helps. They differ only in where the reports come from.
Hosts tell each other when their disks take no writes. If no seat is awake, a host with a copy asks the ranking for a later epoch, and speaks after a minute without one. So does a warden that is brought no records.
`doctor` has a line for it, and exits with 1.

**Tests.** `TestHostsSayWhatAPartitionWaitsForWheneverARescueFindsItStuck`, `TestWardensSayThatNobodyHasBroughtTheRecords` and `TestRepairSaysWhatTheIndexWaitsFor`.
On the code before the fix, all five stuck cases of the first fail, and so does the second.

**Cost.** Up to two questions to the ranking at each check. `doctor` exits with 1 while any partition with records waits for sleepers, even another member's, unless it is parked.

**Not covered.** A partition with no records, of which most seats are silent, is listed only by `keyroute rescue`: a host that has slept has many such epochs that have long ended.
