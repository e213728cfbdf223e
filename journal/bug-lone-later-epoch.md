Packages: index. Release: 0.4. Status: current.

# One laptop with a later epoch stops three that were restored

**No change: the refusal is right.** Found by a model tester.

**How it shows.** Three of four seats are restored from backups, and the fourth holds a later epoch. The partition refuses until a rescue, even if the three had gone on alone from disk images.

**Cause.** That epoch bears the three's own votes, so they learn that their disks have gone back, and count as empty. They were a majority, and may have acknowledged writes that the fourth lacks.

**What was checked.** 40 simulations, among four and five homes, with images and with new files, and 1 to 20 epochs lost. Wherever the partition refused, every host advised a rescue, which brought back the test's writes of both branches.

**Test.** `TestALaterEpochStopsSeatsThatWentOnFromImages`.
