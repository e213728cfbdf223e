Packages: claim. Release: 0.7. Status: current.

# Tests that changed with claims, packages, deputies and TCP, in 0.7

A second party, who wrote none of those changes, read each difference.

| Test | Was | Is | Verdict |
|---|---|---|---|
| `TestALaptopIsDonatedAndAKeyIsMade`, `TestPicturesOfTheManual` | Click *Add a donated laptop*. | Click *Add donated laptops*, and open the part for offers. | As strict. Only labels changed. |
| Three tests in `internal/console/leave_test.go` | Call `AddLaptop`. | Call `AddLaptops`. | As strict |
| `TestCallsThatArePassedOnKeepToTheLimit` | An outbox has no streams. | It has an empty set. | As strict |
| The tests of port mapping | Expect a lease for UDP. | Also one for TCP. | Stricter |
| `TestThePhraseAloneRestoresABackupOnANewComputer` | Starts a new repository. | Takes over the old one. | Stricter here. `TestOtherDevicesNoticeThatBackupsHaveStopped` and others still have a second device that does not. |
| `TestAKeeperIsToldOfALaptopButNotOfItsSleep` | | Also has a worn disk. | Stricter |
| `TestEveryRouteAgainstEveryToken` | Has a token for status, and `/page/`. | Has neither. Its two routes need the token for files. | Stricter: less is open. |
| `TestAMissingLaptopShowsOnEveryScreen` | Looks at the separate status page. | Looks at Laptops, for the same sentence and more. | As strict |
| `TestStatusFollowsTheCopies` | `status` prints a link to that page. | It prints none. | The page is gone, and the changelog says so. |
| `TestBrowser` | Drives the status page. | Drives Space and Laptops. Another site now knows the owner's token, and not a weaker one. | **Weaker in two places, now mended:** it no longer looked for the quota, and looked for injected markup only on Laptops, while the awkward name is on Space. Its refusal of the status token went with that token, and its count of homes with the picture of the town. |

`TestAnOfficeBlocksUDPAndThenAllowsIt` failed once on crowded cores. Its first `doctor` began before the node had turned to TCP, and outlasted the 30 s, so there was no second. The node's log shows that it had turned 15 s after its start.
It now gives the first stream the same 30 s, and runs `doctor` once `status` shows the change. **The second party made this change, so nobody else has read it.**

With the stick and orders from afar, no earlier test changed. The new `TestADeputyRetiresALaptopFromAfar` had its wait raised from two minutes to four. `TestARetirementThatNeedsLongerSaysSoPlainly` moved to `internal/node`, with its subject.

## Wine in the gate

| Test | Change |
|---|---|
| Tests that use `disktest.ExFAT` | Each disk has a serial of its own. `mkfs.exfat` gave two in a row the same one in 31 of 28,776 tries. |
| `TestPatternsLeaveNamesOutAtAnyDepth` | Eight more patterns must be refused. |
| `scripts/try-wine` | It waits up to 600 s for each condition, where it had 20 to 180. In return the restic that must die has a file of 4 TB to read, and wrong bytes fail at once. |
| `scripts/try-stick` | Two more power cuts, and a USB disk that must stay as it is. |
