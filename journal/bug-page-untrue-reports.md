Packages: page. Release: 0.7. Status: current.

# The page gave untrue reports, and had dead ends

**Fixed. Found** by a model tester who used the page as a newcomer would.

| What showed | Cause | Fix, and its cost | Test |
|---|---|---|---|
| An emptied bucket raised no warning until Space was opened, and none on a phone. | The page took the daily look. | It looks afresh on Files and Undo, and every five minutes. Each look reads up to 500 names of each bucket. | `TestALargeChangeShowsAtOnceAndGoesWhenItIsUndoneOrMeant` |
| The warning outlasted its undo, came for the member's own deletes, and could not be dismissed. | The same, and nothing recorded what was meant. | *I meant that* notes the author, the bucket and the last change that was seen, so later ones still count. Deletes on the device's own page raise no warning there. | The same |
| A phone's downloads were cancelled. | Past a warning about the certificate, Chromium cancels a link that has `download`. The test had ignored such warnings. Even past one it passed, until it first used up the idle connections, on which no certificate is looked at. | A phone follows the link as a visit. With uploads under way, it may ask before it does. | `TestAPhoneDownloadsIsWarnedAndIsNamed` |
| A phone's deletes were "by this device". | Nothing recorded the phone. | Its name stands in place of the S3 key. An undo from a phone still names only its computer. | The same |
| After a wrong word that passed the checksum, the page waited for ever. | A reload started the node. | The page asks before it starts such a node. Once that runs, it offers to stop it. | `TestAWrongPhraseCanBeTypedAgain` |
| A damaged backup gave a stack trace, and no files. | The restore ended at the first loss. | The page warns, and lists what the restore lacks. | `TestADamagedBackupGivesItsIntactFilesAndNamesTheRest` |
| In an outage, an old revocation was shown as pending beside a new one. | The page asked whether a laptop had all the news. | The node notes each revocation that a laptop has heard. One without a note is pending. | `TestOnlyAnUnheardRevocationIsPending` |

The tests' first run in Firefox also found that the buttons of a selection stuck out of a narrow screen.
