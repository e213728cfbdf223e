Packages: page. Release: 0.7. Status: current.

# Tests that changed with the page and with guests, in 0.7

A second reader has compared each with the old one, and found two that ask less. The file no longer returns in the two cases "during", which is the fix itself. A download's name may have any character in two places.
The rest are as strict. None played a delete before the copy, which [broke](page-second-party.md).

| Test | Change | Why |
|---|---|---|
| `TestAGuestDropsTheBucketOfAFormerMember`, `TestAGuestsDevicesAgreeOnASharedBucketAfterItsOwnerWasOut`, and the test of sharing with everyone in `object/buckets_test.go` | They end the guests' weeks before they expect 403. | Guests now read for 13 weeks. |
| `TestAFileThatACrashLeftUnderNeitherNameReturnsAtTheNextStart`, `TestAGuestsFileThatACrashLeftUnderNeitherNameReturns` | Deleted | They demanded a moment with the file under neither name, which no longer comes. `TestACopyThatIsDeletedAfterItsOriginalStaysDeleted` plays the same order, now for guests and with versioning too, and the file stays with no restart. |
| `TestAFileStaysThoughTheDeleteOfItsOriginalTakesEffectLate` | It has one order of the night in place of four, for owners and guests, with versioning and without. | The orders differed only in when the renamer looked again, and it no longer does. |
| `TestARenamedFileStaysIfItsDuplicateIsDeletedMeanwhile` | Its two cases "during" are gone. | They deleted the copy after the original had gone, and wanted the file back. `TestARenamedFileThatIsDeletedDoesNotReturn` has that very order, and wants the opposite. |
| `TestADroppedFolderNamesWhatItLacksAndStopsWhenTold` | Split into `TestAnAddedFolderNamesEachThingThatItLacks` and `TestAFolderThatIsStillBeingListedStopsWhenTold` | The node reads folders. |
| `TestFromAnInvitationToARestoredFile` | Firefox's cache of its own scripts is searched for the member's phrase, and not for any phrase. | Its names pass for one. |
| `TestFilesAreStoredFoundRenamedDeletedAndBroughtBack` | It adds its folder by the chooser, and takes any character for the `%` and the `?` in a download's name. | Browsers differ in that. |
