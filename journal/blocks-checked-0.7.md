Packages: block, repair. Release: 0.7. Status: current.

# Stripes, places and waits, checked by a second party

A model that wrote none of [stripes](stripes.md) or [repair by risk](repair-by-risk.md) read them, and tried to break them.

## What broke

Each has a simulated test that failed before its fix, except the last, whose test uses the new argument of `Clone`. Only the first was also seen on real processes.

| Fault | Cause, and the rule now | Test |
|---|---|---|
| Under steady writes, a removed laptop never heard that it may be switched off. | A host knew that it had all of the laptop's volume only until its next plan. That finding now stays until the host has fewer blocks. | `TestARemovedLaptopIsRelievedWhileItsVolumesGrow` |
| It heard "Yes, for good" while a host knew that the index rested on it. | That host's word lapsed after five minutes: when it slept, or when it called seldom, after four hours. The hosts that knew nothing were a majority. The word now stands until it is withdrawn, or for two days. | `TestOneHostsNeedOfARemovedLaptopStandsUntilItIsWithdrawn` |
| One that had been off heard so within seconds of its start. | A missed call counted as the first look. Now only an answered one does. | `TestARemovedLaptopThatWasOffIsNotRelievedByItsFirstCalls` |
| It heard so with the last copy of a block that only a sleeping host may name. | Such doubtful garbage was taken from a retiring laptop, but not from a removed one. | `TestARemovedLaptopIsNotRelievedOfTheLastCopyThatASleeperMayNeed` |
| With two holders away, blocks stayed at one copy until the next day's check. | The second stand-in counted on the first, which then filled up. It now looks each hour until the first has them. | `TestNoStandInWaitsLongOnTheStrengthOfOneThatHasFilledUp` |
| A copy could be acknowledged without some of its slices. | A clone trusted the manifest, which readers never see. An altered guest could leave slices out of it. It must now match the record's size. | `TestAManifestThatLeavesSlicesOutMakesNoCopyOfThem` |

The second fix has a cost: a laptop that falls asleep while the seats are moving holds the answer up until it wakes.
The answer still rests on most laptops, and not on those that each partition ranks. It would be wrong if none of those had yet heard what rests on the removed laptop.

## What held

On real processes on loopback, with their files in memory, so no power cut was played:

- **23 laptops in 21 homes, twice.** Objects on both sides of 1 and 8 MiB, ranges, multipart uploads, copies and copied parts read back exactly. So they did with their sources deleted, five laptops paused, two
  revoked and destroyed, and only 19 homes left. No block had under two copies just after its answer. Before the fixes, neither revoked laptop was relieved in 280 s. After them, they were in 80 and 140 s.
- **25 laptops of three sizes, upgraded from 0.6 in three lots.** A device of each release read everything after each lot, and none of the first 270 copies moved. That is level 3.
- **The scene `rising-rows`, with the fixes,** held once: seed 7, `-pauses 3`, 7,307 requests. It goes from 0.6 to level 4.

By reading only:

- `ConfirmAll` skips the sync only in a shard whose last survey found or made every file durable, and for a block that the journal does not hold. Any failed sync ends that.
- Stand-ins for a small PUT go through the same routine as its holders, so the same receipts are needed.
- Reading ahead only fills the cache. A GET still asks the seats, and authenticates cached bytes with the key of the record that they give.
- A home past its cap still sends whatever a required copy needs from it alone.

## The changed tests

Those of [stripes](changed-tests-0.7-jobs.md) and [repair](changed-tests-0.7-upkeep.md) are as strict as the promises that they now test. No row of this area moved to the limits.

- The audit passes a waiting block on the product's own terms, but for the rows that the night needs, which it does not check. It cannot tell a stand-in that waits from one that never looked.
- `spare_limit` is looser, as its author says. It guards the fairness of a measurement, and no promise.
- P4 and P138 are weaker than in 0.6: a third copy can wait for 14 days, and objects of up to 1 MiB, and older large ones, have no parity.
