Packages: index. Release: 0.6. Status: current.

# Among three homes, one emptied disk stopped buckets for good

**Fixed.** Found by the outside checker's scene `patchwork-three`, with seed 349 on busy cores. 0.5 has it too.

**How it showed.** One laptop's index was emptied, and the other two were only killed, paused and cut off. Three partitions then gave 503 for the run's last 20 minutes, with all laptops awake, and `status` advised a rescue.

**Cause.** A seat was named in a new epoch, and was killed before it heard so. The next epoch kept it as a sleeper.
A restarted sleeper counted only if its disk knew the epoch that last gave it the records. So it took its sound disk for an old one, and called itself blank.
With the emptied disk that made two blank seats of three, which is no quorum. With no disk lost, it also stopped the bucket while another laptop was off.

The scene's disks were not kept, so this cause rests on the order of its faults, and on the repeat below.

**Fix.** A sleeper is judged as any seat is that hears late. Its disk must know the epoch before, and the run that is named. It must also be marked as having the records.
No quorum changes: the host would already have counted if the news that it missed had come first.

**Tests.** `TestASleeperThatNeverHeardOfItsLastEpochStillCounts` fails without the fix. `TestASleeperThatNeverHeardOfItsLastEpochLetsNoOldDiskUndoAWrite`
and `TestASleeperNeedNotHaveHeardOfTheEpochThatGaveItTheRecords` check that old disks gain nothing.

It repeats on real processes, with three homes under load. Restart the second laptop, and kill the third 0.05 to 2.5 s later. Restart the second again after 3 s.
After 9 s more, empty the first one's index and start all. 0.5 stuck in the sixth round, at a gap of 1 s, and the code before the fix in the fifth, at 0.7 s. With the fix all 18 rounds held.

**Cost.** None was seen.

**What failed.** Random crashes and cuts of one simulated partition did not show it in several hundred seeds.
