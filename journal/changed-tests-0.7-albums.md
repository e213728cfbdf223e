Packages: page. Release: 0.7. Status: current.

# Tests that changed with the timeline, in 0.7

| Test | Was | Is | Why |
|---|---|---|---|
| `TestOnlyASmallJPEGIsAThumbnail`, `TestASweepRemovesOnlyTheThumbnailsOfPhotosThatAreGone` | Of the bucket `keyroute-thumbnails` | `TestOnlyASmallJPEGIsATile`, `TestASweepRemovesOnlyTheTilesOfPhotosThatAreGone` and `TestTheThumbnailsOfAnEarlierReleaseGoButNothingElse` | [Tiles](page-tiles.md) have replaced it. |
| `TestPhotosHaveThumbnailsAndFilmsPlay` | A second look fetches the two damaged images again. | It fetches none. There is also a damaged HEIC photo, and an outage. | A damaged photo is marked. |
| `TestATryAfterOneThatWasStoredIsNoClashAndNoWrite` | The second answer equals the first. | It also says that the file was there. | The page counts those. |
| `TestFilesAreStoredFoundRenamedDeletedAndBroughtBack` | A name keeps its `?` in a zip. | It has `%3F`. | Windows cannot unpack the first. |
| `TestALargeFolder` | It opens as pictures. | It opens as a list. | It would now open as a timeline, which `TestALargeTimeline` times. |
| `TestTheWritersOfATermThatLostARaceStayKnown` | The losing term's serial is 3. | It is 5, and the next term's must be 6. | A new term's eras must follow those of any that may have held. |
| `TestEveryRouteAgainstEveryToken` | | The token for files also opens `/v1/groups`, `/v1/group/find` and `/v1/files/bundle`. | A phone opens its member's groups. The first two only read the roster, as `/v1/members` does. Each request in a bundle is checked for its own scope. |
| `TestAGroupIsFoundedAndUsedOnThePage` | It leaves Bob's page as soon as he has clicked *Sign*, and takes any group's row for the new one's. | It waits until the dialog has closed, and for the new group's own row. | [Leaving called the request off](page-two-timeouts.md). No limit has changed. |
| `TestARecoveredDeviceThatCannotTellGoesOnByItsOwnersWord` | | Some lines are a helper now. | A new test shares them. |
