# A change of metadata after a rescue kept a missing write from coming back

**Found** by the model that fixed [failed-write-after-copy](bug-failed-write-after-copy.md), with a test of its own. A model tester of the gateway wrote a script for it, which passes with the fix. After a rescue an object showed its older contents,
and was copied onto itself, as rclone does to set a time. The laptops with the acknowledged newer contents returned, and the seats refused them for good.

**Cause.** Seats refused a returning record if the one that they held was of a later generation. That is for the first releases, whose versions name no epoch. A copy onto itself has an old version and a new generation, and looked the same.

**Fix.** The rule holds only for versions that name no epoch, and for a lifted copy of the same contents. That would otherwise replace a later change of metadata: `TestALostChangeOfMetadataReplacesNoLaterOne`.

**Test.** `TestAChangeOfMetadataAfterARescueUndoesNoWriteThatReturns`. It also fails if such a copy lifts its version.

**Cost.** The change of metadata is undone, as by any write that was on its way.

**Limit.** A missing write that release 0.1 or 0.2 made is still refused.
