Packages: index. Release: 0.4. Status: replaced by [waiting for the absent seat](index-no-leaps.md).

# An old image inherited a will again, and the partition forked

**Found by** a model tester of the wills, on real processes. No release had it.

**How it showed.** A laptop was imaged after a clean stop, and went on. Its will's executor later lost its index. The image was then put back, and with a seat that had slept throughout it served an old version.

**Cause.** The executor's grant is a note in its file, which catching up does not bring back. So it granted the will again, and the heir then made a quorum without it.

**Fix.** A will counts only in a quorum that has its executor, live (`seat.Config.Quorum`). One that has caught up knows the later epoch, and one that has not is blank.

**Test.** `TestAWillCountsOnlyBesideItsExecutor`, which has a guard. `seat/model/wills.pml` lets every executor forget every grant. Spin finds this fork without the rule, and none with it:
43 million states with two ballots, and 1.7 million with one ballot and a write. It covers one epoch, and no lease or rescue.

**Cost.** An heir [depends on its executor](bug-executor-away.md) until the epoch has changed, and not only until the grant.
