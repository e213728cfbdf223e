Packages: roster. Release: 0.7. Status: current.

# Tests that were changed with the rules on releases and the roster

| Test | Change | Why |
|---|---|---|
| `TestACooperativeUpgradesOneLaptopAtATime`, `TestACallWaitsForItsLevel` | The first starts from 0.6. Once the level has risen, the old device's write must fail, and it is upgraded before it serves again. | Laptops refuse such a device. |
| The two expected failures in `e2e/releases/behind_test.go` | Deleted | Both show faults of the program 0.5, beside which nothing runs any more. |
| `TestUpgradeAllAtOnceAfterARescue` | The laptop that is off is revoked, after a check that requests are refused until then. | A host from 0.4 waits for every near laptop. |
| `TestADeviceThatHasSeenARescueNeverUsesTheSeatsThatItGaveUp` | The hosts are misled by a stored note, and not by new homes. | New homes no longer mislead them. |
| `TestGivenUpSeatsServeNothingAfterTheirUpgrade` | One case revokes all the holders, and not all but one. | The one would now hold the others up, and hide the rule of the roster's note. |
| Two guards on the weights of that comparison | Replaced by one | The weights are gone. |
| The tests of last words | No level has the revoking device sign anything more. | The rule holds at every level. |
| `TestSixSeniorsAloneRemoveNoFifthOfTheHomes` | Replaced by `TestSixSeniorsAloneSettleNoChangeOfHomes` | It allows no home, and tries admissions too. |
| `TestMostKeepersConfirmGrowthAndItGoesOn` | Replaced by `TestMostKeepersSettleAHome`, and a test of the limit on hand-overs | Six seniors settle no home. |
| `TestSixSeniorsSettleOrUndoAnExpulsion` | The expulsion that is settled is of a senior with no home. | The same |
| `TestNobodyWhomAnInvitationHasAdmittedIsPutOutAgain`, `TestAnApprovedInvitationAdmitsOnePerson` | The invitation has a panel, and laptops do their duties. The first now draws its orders. | Nobody is admitted before the panel has signed. |
| `TestANameThatAThiefHasSpoiltCanBeUsedAfterTheRevocation` | It uses real seats. `TestARevokedDevicesFalseSnapshotEndsWithItsEra` tells them of the era. | The fix is in the seats. |
| `TestARevokedDeviceWritesNothingThroughLaptopsThatCannotHear` | The revocation must fail while three of five sleep. Sleepers wake until it succeeds, and all that know are then switched off. | The promise starts when the command succeeds. |
| Its sibling, two tests of restores, and two of the console | They expect `device revoke` to fail, and to say why. | Most seats, or the node, are off. |
| `TestAStolenDeviceHidesNoNameFromListings` | Deleted | Until the revocation the thief is the owner. `TestARevokedDevicesFalseSnapshotEndsWithItsEra` covers the time after. |
| `TestAProgramThatCrashesAtEveryStartAfterItsTrialIsTakenBack` | Its stand-in for the old program records the way back. | So does the real one. |
| `rostertest.NewSigner` | It founds at the present level, and not the first. | Its users test today's rules. |
| The checker's scene `rise` | The three old gateways are upgraded after the storm, before service is demanded of them. The first level is read before any upgrade. | Laptops refuse them from level 4. Their answers until then are judged as before. On a slow machine the level had risen with five homes of six, and the scene waited for another rise. |
