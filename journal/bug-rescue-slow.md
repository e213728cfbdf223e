Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# The last signer's `keyroute rescue` ran for many minutes, and said nothing

**Found by** model testers of power cuts and of the core, on real processes.

**How it showed.** With three of seven laptops lost, and two disks emptied, the command had not ended after 200 s. The emptied hosts had taken under 90 of the plan's 400 partitions in 100 s.

**Cause.** A host hears the ranking for each partition, through four slots. Each lost laptop that it did not know as a seat held a slot for 2.5 s, in every partition. Hearings about other stuck partitions shared the slots.

**Fix.** The hearings of rescues have their own slots, and one wait for a silent host serves them all for 5 s. Seats are still asked every time, and so is everyone if too few homes speak. The command says that it is waiting.
In the same scene all hosts had the plan in about 40 s, and the three signers took 163 s in all.

**Test.** `TestAPlanDoesNotWaitForLostLaptopsInEachPartition`: 36 s on the virtual clock, and 88 s if no wait is shared.

**What failed.** Sparing only hosts that presence calls asleep changed nothing in that scene. Without their own slots, the last 25 partitions still took minutes.
