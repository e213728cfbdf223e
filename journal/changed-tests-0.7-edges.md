Packages: object. Release: 0.7. Status: current.

# Tests that were changed with gates, copies and recovered devices

| Test | Change, and why |
|---|---|
| `TestARevokedDeviceReadsNothingLaterInABucketSharedWithAll` | No longer expected to fail. The owner's write must now succeed, and the guest's other device must read it. |
| The other tests of `internal/object/eras_test.go` | Their keyring now says who is shut out, so they run as at level 4. |
| `TestANewCodeIsOfferedForABucketThatIsSharedWithAll` | Replaced by `TestANewcomerUsesABucketSharedWithAllAndARemovalRenewsItsKey`. It checked the advice to make a new code, which is now given only below level 4. `TestACodeFromBeforeLevel4StaysGoodOnlyForMembers` checks which buckets get it, but nothing checks its words. |
| `TestARecoveredDeviceMissesNoRestoreAmongLostHomesThatHaveGrown` | No longer expected to fail. |
| `TestARecoveredDeviceMissesNoRestoreAmongLostHomesThatHaveDroppedTheRest` | Likewise. Its roster now lists the dropped laptops as departed, as the real one does. |
| `TestAnUploadThatEndsAfterASyncIsNewerThanTheMirror` | Still expected to fail. It was under a limit, until [a second party](trust-second-party.md) put its row back. |
