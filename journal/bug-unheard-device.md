Packages: object. Release: 0.7. Status: current.

# A device that was recovered among lost laptops used the old bucket

**Fixed.** What is left is [a limit](../docs/limits.md#split-cooperative). The design of [restores](restore.md) admitted it.

**Cause.** A restore waits for the member's devices. One that is recovered from the phrase later, among lost laptops that have returned apart from the rest, is unknown to it.

**Fix.** The two sides ask sets of homes that must meet. Under ten homes a restore tells two, and a recovered device compares rosters with all but one. From ten up, each takes about half.
Homes that were added since the loss are unknown to the lost laptops, so the restore counts the homes of every roster that those can have. If the sets need not meet, it refuses until the member adds `--lost-for-good`.

**Tests.** `TestADeviceThatNoRestoreHasHeardOfSeesNoOldBucket`, `TestARestoreWaitsUntilARecoveredDeviceCannotMissIt`, `TestARestoreFromTheLastHomeOfThreeTakesTheMembersWord` and `TestADeviceThatMayHaveMissedARestoreMakesNoneUnasked`.

**Cost.** A recovered device answers 503 while two homes of a small cooperative are silent, or half of a large one, which can be all night. Among 600 laptops it makes 600 calls once.

## Lost laptops that go on by themselves

[A second party](old-disks-and-liars-checked.md) showed that the device still missed a restore if the lost side had admitted or removed homes. That was `recovered-apart`.
The device now counts as the restore does, over every roster that the two can last have shared. Both count the laptops that were removed over 13 weeks ago, and both take a round's missed homes first, as homes of one round have no order.
A device that cannot show the meeting waits for `keyroute rescue proceed`, or the same on the page. That word also ends the wait at night.

A model splits 30,000 random cooperatives, and lets each side grow and shrink. In none did both go on unasked: `TestNoRestoreAndRecoveredDeviceBothGoOnUnaskedWithoutMeeting`.
`TestARecoveredDeviceThatCannotTellGoesOnByItsOwnersWord` plays the word on real processes.

**Cost.** Once two of the first nine homes have each lost a laptop, and have no founding one left, every new device asks. To it, that is just what a split in those days would look like. More restores need `--lost-for-good`.

| Considered | Why not |
|---|---|
| Another of the member's devices vouches for the new one | It may have been lost with the laptops, and revoked on the other side. |
| Clear an early roster by the settlements that its laptops signed later | The roster keeps only each laptop's last signature, so nothing shows since when a laptop has been known. |
| Always ask | A young cooperative need not, and a script could not recover a device. |

## The first attempt

It was reverted, as `TestBucketsOutlastTwoLossesOfHalfTheHomes` failed in one run of two. Its second device was switched off before it had compared rosters, and then refused while two homes of four were lost.
That refusal is the rule. But the device had been slow: by reading, its first try can come before the laptops know it, and the next then waited. It now tries again whenever the roster changes, and the test waits until it has compared.

The first attempt also left these open.

| Gap | Now |
|---|---|
| The last home of three could restore, though a recovered device may do without one home. | It needs the member's word. |
| `--anyway` stood for that word. Most restores need it for another reason, so nobody would have seen the warning. | The word has a flag of its own. |
| A device that had not compared could restore, and so miss a restore on the other side. | It needs the word too. |
| A second run no longer saw which seats were missing, as the member had left their index. Revoked homes did not count. | The successor's partitions name the seats, and revoked homes count. |
| History, undo, sharing, lifecycle rules and the backup's own reads did not wait. | They do. That has no test of its own. |

| Considered | Why not |
|---|---|
| Have a recovered device reach every home of three | A fire that takes one laptop and its keeper's computer would keep that member from their files. |
| Have laptops that hear too few homes refuse such a device | Two of three hear just as much when the third is on a trip. |
| Never restore from too few homes | `--as` must make a bucket, and the member's list is stuck too. That member could never store again. |
