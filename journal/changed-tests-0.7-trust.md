Packages: object. Release: 0.7. Status: current.

# Tests that changed with panels, bindings and plain ports in 0.7

Their writer lists them, and [a second reader has checked them](trust-and-edges-checked.md#the-tests).

| Test | Change | Why |
|---|---|---|
| `TestNobodyWhomAnInvitationHasAdmittedIsPutOutAgain` | Two users may now both be left waiting. **Less strict.** | A panel of six can split evenly. |
| Three other tests of panels | They count four signatures of six. | The panel's size |
| `TestAGuestCannotLeaveTheHashesOutInAnOlderBucket` | No longer an expected failure. It also ends the grant, and tries an upload from below level 4. | Fixed |
| `TestOneReaderHasALenderPassedOverOnlyOnceInAWhile` | It is about a member, with 256 devices. | Stricter |
| `TestWhoeverTakesANewNodesS3PortReadsNoUpload` | It looks at what is served, and not at the file. | Accounts are counted at each start. |
| `TestWhoeverTakesAPlainS3PortReadsNoUpload` | Removed, an expected failure. | It ran nothing of Keyroute's: [a limit](../docs/limits.md#port-taken). |
| `TestTwoMembersTogetherLeaveRoomForRepair` | Removed, and since put back. | Its proof did not hold. |
| `TestAForkedBlockOfAnEarlierReleaseHoldsUpNoRetirement` | Removed, an expected failure. | It demanded that a laptop leave with what may be the only true copy. Another test demands that it wait. |
| `TestARevokedDeviceReadsNothingLaterInABucketSharedWithAll` | Replaced by a test of the remedy, and since put back beside it. | Its proof did not hold. |
