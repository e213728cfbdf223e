Packages: index. Release: 0.4. Status: current.

# A verdict or a revocation let one old disk undo writes

**Found by** a model tester of the index's fixes, on real processes. No release had it.

**How it showed.** Two of three seats acknowledged writes. One was switched off, and the other restored from a backup. Once the first was judged gone or revoked, reads gave old versions,
and still did after it had returned with a whole disk.

**Cause.** A fix of [one-home-stops-all](bug-one-home-stops-all.md) let a bare majority of restarted disks end an epoch once the other seats were given up. But such a seat is only silent,
and the bad disk may be among those that answer. Unlike a rescue, the change neither held collection nor took the missing writes back.

**Fix.** That rule is gone. To salvage after it would have brought the writes back, but left the stale reads, which only members should choose to risk. `status` advises a rescue.

**Test.** `TestASeatThatIsGivenUpLetsNoOldDiskUndoAWrite`.

**Cost.** Three seats with one lost and one rebooted need a rescue, as in 0.3.
