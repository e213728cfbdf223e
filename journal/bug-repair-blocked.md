Packages: repair. Release: 0.6. Status: current.

# Repair waited for a sleeper, or was refused for a quota

**Found by** a model reader of the manual, which listed both as limits.

**How it showed.** A holder was removed while the next in line slept, and its blocks stayed in two homes. With nine of twelve hosts full, the other three refused to repair a member who was within the quota.

**Cause.** Every silent host counted as a copy, even one that had only inherited its place. And a host took copies up to about twice its share of a quota, as if all the others had room.

**Fix.** Each host remembers its volumes' holders from before a loss, in `repair/holders.v1`. Until the volume is seen in three homes, any other sleeper is passed over. The stand-in is told so in a field that 0.5 already heeds.
Before a host refuses a copy, it works out its share among the hosts that have room.

**Tests.** `TestARepairDoesNotWaitForItsNewHolderToWake`, `TestHoldersThatWereOffDuringALossPassOverEverySleepingHeir` and `TestTheOnlyHostsWithRoomRepairAllOfAQuota`. `TestAnHeirThatHasItsBlocksMaySleepThroughAnotherLoss` is the control.

**Cost.** Such a volume is copied twice: to the stand-in, and to its holder when that wakes.

**What was rejected.** Exempting all repair from the quota. No block shows that it is being repaired, so a member with a laptop could fill every disk.
