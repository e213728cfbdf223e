Packages: control. Release: 0.6. Status: current.

# Small faults of the page and of `retire`

**Found by** model testers of the page and the commands.

| How it showed | Cause and fix | Test |
|---|---|---|
| A guest who may only read was offered Add, Rename and Delete. | The page did not know a guest's rights. It now asks. | `TestABucketIsSharedByNameWithAMemberWhoIsAway` |
| Choosing a size to lend scrolled away. | The whole screen was drawn again. Now only that card is. | `TestLendingIsSwitchedOnAndOff` |
| `retire` printed "context deadline exceeded". | One request's wait had run out. It now says that it goes on. | `TestARetirementThatNeedsLongerSaysSoPlainly` |
| Undo's search missed a decomposed accent. | Both texts are now normalised. | None |
| A reload voided the 24 words with no warning. | The page says so, and the browser asks first. | None |

**Cost.** None.
