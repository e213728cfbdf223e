Packages: object. Release: 0.6. Status: current.

# A device without the newest key found nothing lacking, and let go

**Found** by a model tester of the operator's tools.

**How it showed.** The member had changed their keys, and recovered a device while the laptops slept. There `rescue lacking` found nothing, and `let-go` gave acknowledged writes up.

**Cause.** Records that did not open were dropped from the comparison.

**Fix.** Such a device refuses to compare, and so to let go. On any device, a record of a replaced bucket that does not open is lacking until the member ignores it.

**Cost.** The member must first run `keyroute device rekey` there.

**Test.** `TestADeviceWithoutTheNewestKeyCallsNothingAbsent` and `TestARecordThatDoesNotOpenIsLackingUntilItIsIgnored`.
