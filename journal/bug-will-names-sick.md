Packages: index. Release: 0.4. Status: replaced by [waiting for the absent seat](index-no-leaps.md).

# A will named a laptop whose disk had failed

**Fixed.** Found by a model tester of the index's fixes, on real processes. No release had wills.

**How it showed.** Among three homes, one laptop's disk turned read-only and the laptop stayed on. The other two were shut down in turn. In the morning every bucket answered 503.

**Cause.** The last to go named [the fellow that went last](bug-will-names-sleeper.md). The sick one had never gone, and could store no claim.

**Fix.** A fellow that can store nothing, or has been [removed](bug-will-names-revoked.md), counts as having gone a day before that was found (`moves/executor.go`). So it is named only if the other has been away for longer.

**What failed.** Dating it from when it was found. On real processes a host first heard of the disk during its own shutdown. `TestAWillServesIfTheFellowReturnsAndTheDiskStaysSick` needs the day's handicap, which [has a price](bug-will-names-lost-laptop.md).

**Test.** `TestAWillPassesOverAFellowThatIsUpButOfNoUse`.
