# A device that was recovered among lost laptops used the old bucket

**Open. The fix below, `415e5a6c`, was reverted.** With it, `TestBucketsOutlastTwoLossesOfHalfTheHomes` failed in one run of two. Its second device was switched off before it had compared rosters, and refused once two homes of four were lost.
By reading, a first comparison can come before the laptops know the device, and the next then waits. Compare again as soon as the roster changes, and have the test wait until the device serves.

**Fixed if enough of the old homes hear of the restore, and open otherwise.** The design of [restores](restore.md) admitted it.

**Cause.** A restore waits for the member's devices. One that is recovered from the phrase later, among lost laptops that have returned apart from the rest, is unknown to it.

**Fix.** The two sides ask sets of homes that must meet. Under ten homes a restore tells two, and a recovered device compares rosters with all but one. From ten up, each takes about half.
Homes that were added since the loss are unknown to the lost laptops, so the restore counts the homes of every roster that those can have.

**Tests.** `TestADeviceThatNoRestoreHasHeardOfSeesNoOldBucket` and `TestARestoreWaitsUntilARecoveredDeviceCannotMissIt`.

**Cost.** A recovered device answers 503 while two homes of a small cooperative are silent, or half of a large one, which can be all night. Among 600 laptops it makes 600 calls once.

**Still open.** If one home is left, the sets meet only if the recovered device reaches every home. `TestADeviceThatMissesOnlyTheLastHomeOfThreeSeesNoOldBucket` is the expected failure. Either of these would end it:

| Option | Why it was not taken |
|---|---|
| Refuse such a restore, and offer only `--as` | `--as` must make a bucket, and the member's list is stuck too. The last home of three could then restore nothing. |
| Have a recovered device reach every home | One laptop on a trip would keep a member from their files, just when they have lost their computer. |

A device that has itself finished a restore serves without the comparison. So it can miss another restore, into a successor that members have started on the other side.
The comparison holds back S3 and the page's files, but not `history`, `undo` or lifecycle rules.
