Packages: page. Release: 0.6. Status: current.

# Small faults of the page

**Found** by a model tester of the page.

| It showed | Cause | Fix | Test |
|---|---|---|---|
| "Until two homes are awake", though three had to be | The text counted only copies. | It names no number. | `TestOneHomeOfFourIsNotToldThatTwoWouldDo` |
| A former guest's Space gave two figures | The gauge counted only buckets that can be listed. | It takes the report's figure if that is higher. | `TestAFormerGuestsSpaceCountsWhatTheyLeftBehind` |
| A used invitation hid the votes | Any trouble took their place. | Both are shown. | `TestANewcomerGetsPastAnAddressInUseAndAUsedInvitation` |
| An address in use failed only after the phrase | Only the node's start opened it. | The page's plan tries it first. | The same |
| Red notices stayed | Only Dismiss removed them. | So does choosing a screen in the menu. | `TestVersionsBringsBackTheChosenOneAndBackClosesAFile` |
| Back left the album of an open photo | The viewer had no entry in the history. | It has one. No real phone was tried. | The same |
| The chooser refused `~/Documents` | Only a shell expanded that. | The page does. | `TestThePhraseAloneRestoresABackupOnANewComputer` |
| A nap brought the advice to vote for a successor | A report cannot tell a nap from a fire, and said all that `keyroute rescue` does. | Until somebody has voted, it only names that command. | `TestBucketsOutlastTwoLossesOfHalfTheHomes` |
| restic's advice on stale locks | | It did not show again, so only the test is new. | `TestALockIsExplainedWithoutResticsAdvice` |
| Tiles stayed grey after an outage | Each was tried once. | They are tried again, and the folder says why they wait. | `TestPhotosHaveThumbnailsAndFilmsPlay` |
| A file that was dropped on a folder went beside it | Only the screen took drops. | A folder's row does too. | `TestAChoiceIsMovedDownloadedAndShared` |
| A reload forgot unfinished uploads and renamings | They lived only in memory. | They leave a note in the tab. | `TestAReloadSaysWhatWasNotStored` |
| A dead laptop's row looked healthy | It had only what the roster says. | It has that laptop's notices. | `TestAMissingLaptopShowsOnEveryScreen` |
| A revoked laptop called all others asleep | They answer none that is shut out. | It shows no report, and asks to be left running. | `TestALaptopIsDonatedAndAKeyIsMade` |
| Back and Forward gave another phrase without a word | Only a reload warned. | The second phrase says to throw the first away. | `TestANewcomerGetsPastAnAddressInUseAndAUsedInvitation` |
| Undo counted an empty folder as a file | Its marker is an object. | Plans and bursts count folders apart. | `TestAFileAndAFolderGetNoCommonNameAndUndoTellsThemApart` |
| An upload could take a folder's name | S3 allows that, and only moves checked. | The page lists each folder once, and refuses. A check by the node would cost a listing for each file. | The same |
| Devices had no dates | The roster has none. | Each device notes when it first knew of the others, and when each last answered. A date in the catalog could be a thief's. | `TestDevicesSaysWhenAComputerAnswered` |
| Space showed the node's errors for a bucket that was out of reach | Only refusals had plain words. | Those have them too. | `TestABucketThatCannotBeMeasuredGetsPlainWords` |

**Cost.** After a fire, the first member needs one more command to learn of the vote.
