Packages: lab. Release: 0.7. Status: current.

# Changed tests of the gate

## A failed change may take effect

`TestAChangeOfMetadataNeedsNoSleeperAfterARepeatedCallOrAFailedChange` failed once the luck was reshuffled, on `ce7bcad2`. It cuts a change off at one seat, and then drops the calls *to* that seat.
The seat can still send, and it spread the record between the next change's read and its copy. The copy then rightly said that its source had changed, which `s3` answers by reading again.

The test now allows that once, and only if the object then has the failed change's label. It still fails if the change needs the seat.

## A node that starts again

`TestADeviceThatGoesBackInTimeGetsItsKeysAndSettingsBack` failed on crowded cores. The node starts again by itself when it takes its settings back, and the test called it in those 50 ms.
It still tries the removed key at once, and then waits for that restart.

## A wrong guess

`TestACooperativeUpgradesOneLaptopAtATime` waits for a device of 0.6 to say that it must upgrade. 0.6 says so only once the roster has dropped the laptop that is behind, so I took a failure for a race, and moved the check.
The fault was the product's: 0.6 could not follow a settlement with a new field. The test is as it was.

## Files in memory

A gate failed in `TestUpgradeOfAPartitionThatIsStuck`, after 66 s. Its summary had only the headings of the nodes' logs, so the step is not known. The summary now leaves those out.
The logs show that a node took 0.75 s to start, where it takes 0.1 s alone. A start makes about 35 syncs, so the disk that sixteen cooperatives share is one suspect, and a host short of processor time is another.

| Tried, on the same commit | Failures |
|---|---|
| 6 or 14 at once on three cores | 0 of 102 |
| Each sync delayed by 20 or 200 ms | 0 of 48 |
| Only its first part, under 0.4 | 0 of 100 |

**So the cause is not found,** and the test is unchanged. The tests under `e2e/` now have their files in memory, as they already had cores of their own. Beside other work, founding and storing took 2.9 s there and 3.1 s on the disk, as means of 12.
None of them saw a sync's effect, as a killed process loses no cached page. Slow disks are played by the lab's tests and the scenes, which stay on the disk.
