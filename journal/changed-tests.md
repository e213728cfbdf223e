Packages: index, object. Release: 0.4. Status: current.

# Tests that changed with the fixes, and a second reader's verdict

A fault test that is wrong may be replaced only by one as strict. I am a model reader who wrote none of the changes. I read every change to an existing test, harness,
guard, model or script from `c3b0e3f` to `5854db3`, and later changes to tests that were added in between. The verdicts come from reading: I ran only one fuzzer, to count its inputs.
"Follows" means that the test follows an intended and journalled change of behaviour. Renames, comments and added cases are left out.

| Test | Change | Verdict |
|---|---|---|
| `TestFaultsUnderLoad`, and the witness's street | Their kills left the [note in memory](bug-one-home-stops-all.md), so a power cut had become a crash. | **Was weaker.** They erase it since `9c88223`. |
| `TestABackupThatFillsANarrowLineLosesNoFile`, and the restore's | Their shared helper came to retry any failure. | **Was weaker.** Strict again since `9c88223`. |
| `scripts/fuzz` | [A count of inputs](bug-fuzz-deadline.md), in place of 3 s. The count was 10,000, and 3 s on one core gave `config`'s fuzzer 53,953. | **Was weaker.** Now 100,000. The three slow fuzzers' counts were not compared. |
| `TestTenBackupsAndRestoresWithHostsOnNarrowLinesLoseNoFile` (new) | Six files each, not four. But it tries three times, and a tenth of the files may need that. At first only a `SlowDown` was retried. | **Was weaker** than its first version. [Since mended](bug-overtaken-pull.md): only a `SlowDown` is tried again, up to twice. |
| `TestARescueOutwaitsANap` (new) | Its limit rose from 60 to 196 s, for a wait that rose by 70 s. | **Weaker** on time. Its check of the given-up seats stands. |
| `TestRescueOfSleepersLosesNothing`, `TestSeatsThatReturnDuringARescueLeaveOnePartition`, `TestExpelledMembersRescueNothing` | They allow for [the rescue's wait](bug-after-rescue.md) of 98 s. | Follows |
| `internal/index/loss_test.go` (new) | Three tests of a reduced quorum went [with it](bug-gone-and-old-disk.md). One that forbids it took their place. | Follows |
| `TestUnavailableHostsAreNamedAndNeverA404` | The injected error has no key's name, as [the log blanks nothing](bug-names-in-log.md). | Follows. A name in a future error's text would reach the log. |
| `keysAreOpaque` | A key that is not UTF-8 is refused. A new test reads and deletes a stored one. | Follows |
| `TestShareToReadThenWriteThenRevoke`, and the new tests of the catalog | A guest's DeleteBucket is denied, and a share is listed until its owner deletes it. | Follows |
| `TestAWriteThatMayHaveTakenEffectIsNotCalledDenied`, `objecttest`, and the new tests of endings and metadata | An upload's ending is a guarded record, and only a Complete stores its object. | Follows |
| The index's helper `fill` | If generation 1 is refused as expired, it writes under the present one. | Follows |
| `TestHostsSetTheirOwnTermsWithinTheCap` | Two statements stay, the latest and the largest. | Follows |
| `TestALaptopChangesItsOfferOnlySoOften`, `TestKeepersHandOverCloseAndLeave`, two calls of `device revoke` | Four homes; a finished retirement; `--yes`. The assertions stand. | Follows |
| The new tests of interim answers, and the load generator | Clients say what kind they are. The generator skips interim answers. | Follows |
| `TestAnExpelledMembersSpaceReturns` | It [stores before the timers are shortened](bug-space-test.md), and retries nothing. | As strict |
| `TestAnExpulsionIsFairAndCanBeUndone`, `TestABucketWithNoSnapshotIsReadByFewAndGetsOne` | Each waits out a race in its own set-up. | As strict |
| `TestALongDownloadUsesRelayedHoldersToo` | The check of previews has [its own test](bug-preview-test.md), with ten previews and the same bound. | As strict |
| `TestPlantedFaultsAreCaught` | The same faults, on the virtual clock. | As strict |
| `TestTheRemappingKindIsTheKernels` | A packet that is due [gets 20 s](bug-remap-test.md), not 0.5. One that must not come is awaited as before. | As strict about the NAT |
| `TestGuards` | Four mutants follow their code. That of a listing's majority has a new test, as a second check now covers the old one's case. | As strict |
| The kills of `indextest`, the village and the lab; the simulator; `seats.pml` | Kills erase the note. Old seeds draw the same faults. The model changed only in a comment. | As strict |
| `scripts/test` | A package [may take an hour](bug-two-cores.md), not 12 minutes, and half as many run at once. | As strict in each test's own limits |
| `TestALyingWardenNeitherEmptiesACarrierNorSeatsEmptyHosts`, the witness's pardon of a DELETE, the drills, the upgrade tests | The attack must land; only a reader is pardoned; private backups are played too, and the fullest home dies; 0.3 is added. | Stricter. The drill `second` [now fails](bug-loosened-checks.md). |

No promise in [docs/promises.md](../docs/promises.md) was weakened: two rows name other or more tests. A search of the product's changes for test flags, environment variables and
clients' names found nothing that detects a test. The gateway reads `User-Agent` to tell real clients apart. I did not read the product's changes line by line.

`TestARescueOutwaitsANap` has since been given the limit that the reader proposed.

## From `44d9452` to `cce7d3f`

I am a model reader who wrote none of these changes. I read them in the same way, and ran a test's old form on the new code where the verdict was in doubt. Each case that I restored passed 25 runs of 25.

| Test | Change | Verdict |
|---|---|---|
| `TestEndlessRewritingLeavesRoomForOthersAndIsToldWhy` (new) | It asked that no host be full. It now asks that another member can store seven blocks. | **Was weaker.** The first form is back as the expected failure of [garbage-fills-one](bug-garbage-fills-one.md). It failed 21 runs of 25: one member's [deleted blocks](bug-quota-not-freed.md) bring one host of four to its limit for writes. Another member still stored a whole quota, in 40 runs of 40. |
| `TestTwoSeatsOfThreeGoOnAfterCleanReboots` (new) | Its harness came to announce a shutdown. Two cases stay unannounced. | **Weaker.** Unannounced, "both in turn" used to pass, and now fails 5 runs of 5. That is a cost of the fix of [executor-away](bug-executor-away.md), and no test shows it. |
| `TestAnEmptiedDiskClearsNoGivenUpSeat`, and its twin with restarts | Two buckets, sleeping holders and a slow morning took the place of one bucket and holders that are cut off. | **Had lost a case.** Both are played now. |
| `TestAWriteThatIsHeldUpDoesNotReplaceALaterChangeOfMetadata` | The held-up write came from another gateway. | **Had lost a case.** Its first case has one gateway again. |
| `TestMonitorsThatRestartOftenStillCountSilence` (new) | Three homes, not four. | **Had a smaller workload.** Four again. |
| `TestRotIsRememberedThroughARestart` | It asked `Holds`, which a lost file would satisfy too. | **Was weaker.** It checks the mark again. |
| `TestAPlayerThatSkipsAndRepeatsIsFetchedAheadOfWithinTheLimit` | Its bound is on [the mean of ten plays](bug-player-test.md), under the race detector too. A new test has no races and a closer bound. | The old form was wrong. As strict together, but no single play with races is bounded. |
| `TestRescueRevivesNoForgottenWrite` | Its first read waits for [the lost seats' leases](bug-night-blip.md), and gets 503 without that. | Follows. A rescue can now take a day longer. |
| `TestAHomeThatJoinsTakesNoSpaceAway` | The homes [join in turn](bug-small-fourth-home.md). Four such founders keep the smaller space. | Follows |
| `TestAWriteFromBeforeARevocationReturnsWithTheSleepers` | Two homes [may return one at a time](bug-rescue-one-at-a-time.md). One alone still brings nothing. | Follows |
| Three tests of mapped memory, and `TestAFileOverTheCeilingIsCutDown` | Removed, as [the file is not mapped](bug-index-page-fault.md). A test checks that. | Follows |
| The new tests of witnesses, and their two guards | Removed [with the witnesses](bug-morning-needs-witness.md). | Follows |
| `TestAWillThatIsRestoredIsNotInheritedAgain` (new) | An heir need not serve [without its executor](bug-will-inherited-twice.md). The guard "a will is inherited once" is gone. | Follows. The check that it guarded stays in the product, and this test now passes without it. |
| The new test of an interim answer that breaks off | Two took its place, as [the connection is reset](bug-aws-spins.md). | Follows |
| `TestThePhraseRecoversEveryEraAndLeavesNoLaterOne`, `objecttest`, `desk.do`, the drills' `transplant` | New interfaces, a `Content-Length`, and an erased note. | Follows |
| The index store's tests of pages, torn files and formats | The same faults and seeds through the new code, with two more faults and one more format. | As strict |
| `indextest.Restore` | It writes over the file, so an old disk still goes undetected. | As strict |
| `TestSeatsThatReturnDuringARescueLeaveOnePartition`, `TestASlowRequestThatFailsEndsAsAWholeAnswerOnlyForAnSDK`, `TestTwoMembersTogetherLeaveRoomForRepair`, the simulator | The old cases stay, and old seeds draw the same faults. | As strict |
| `TestGuards` | Its edits follow their code, and it has more. One has a new test. I built 13 changed or new mutants, and each was caught. | As strict |
| Tests that lost the mark of an expected failure | Each keeps its assertion. | As strict |
| `TestAScaledEvening`, `TestACrowdPassesALargeObjectOn` | 1.15 for 1.2, and a third for the mean of five crowds. | Stricter |

One row of [docs/promises.md](../docs/promises.md) has a new limit: three homes keep no room for repair, and a small fourth brings only its own. The first half was already so. The second is **a weaker promise**, [traded](bug-small-fourth-home.md) for writes that go on.
Another row now admits that a rescue can wait for a day.
Each of the 27 rows that left the README's known issues has a journal file with a fix, and every test that those files name exists. One of them, `failed-write-after-copy`, came back in a narrower form, and `growth` left later, also with its fix and tests. Five rows are new. No script or model changed.
A search of the product's changes found nothing that detects a test.

`TestAnyOneCarrierStartsAParkedPartition` [keeps more laptops asleep](bug-carrier-test.md). A second model traced its failure, came to the same change by itself, and ran that 477 times. It is as strict.

## From `4074b6d` to `f40c0cd`

I am a model reader who wrote none of these changes. The verdicts come from reading, unless a row names a run. No script, no existing model and no row of the promises changed.

| Test | Change | Verdict |
|---|---|---|
| The index's `scene.get` and the simulator's reads | None. But a gateway now [asks again](bug-one-seat-forgets.md) if an answer is older than a version that it has seen. The authors made `ErrWentBack` a failure; a retry that succeeded still hid the stale answer. | **Were weaker.** The gateway now forgets its versions before each such read (`indextest.Gateway.Forget`), and a test checks that. Tests that call `Get` themselves, and those above the index, keep the retry. |
| `TestAGuestsFalseSnapshotEndsWithItsRightToWrite`, `forge` | The owner [believes no guest's snapshot](bug-writer-edits-listing.md), so the test passed with the revocation left out. | **Was weaker.** A guest who believes it now lists first. Without the revocation both cases fail. |
| `TestAReadOutlastsABriefLossOfMostSeats` | Seats that are said to sleep are awaited for 2.5 s, not 7. | **Weaker, with cause:** the old form [contradicted the refusal in 3 s](bug-slow-refusal.md). Silent seats still get 7 s. |
| `TestACrashBehindATunnelLeavesBotocoreNoUnfinishedStatus` | It lost its mark, and tests another wait: before the body, [where botocore spins](bug-interim-spins.md). | The old form was wrong, by the author's account, which I did not try on botocore. The new one skips on a disk without room. |
| `rescueANap` | The survey is cut off from the seats, which sleep only for the rescue itself. | As strict. Both of its guards' mutants are caught. |
| The tests of given-up seats | None, but a device now remembers rescues. | As strict. They ask through a gateway that has not seen the rescue. |
| `TestGuards` | One guard has another test, and one follows its code. | As strict. Both mutants are caught, and so are the three of the gateway's memory. |
| `TestSeatForgetsAWrite`, `TestTwoOldDisksGiveNoOldAnswer` | They read through a new gateway. | As strict |
| `TestAmendmentsRiseWithTheirReservationsAndStayBelowTheNextWrite` | Four cases after rescues, against a next write whose tie-break comes from `NewTie`. | The old cases keep their bound. The new ones say nothing of a write with a lower tie-break. |
| The eight other tests that lost the mark of an expected failure | Each keeps its assertion. That of a night's quota runs the hosts' reports, and skips under `-short`. | As strict |
| `TestAVersion2LinkDoesNotWorkWeeksAfterItWasMade`, `TestAPlanDoesNotWaitForLostLaptopsInEachPartition`, the stores' and upgrades' helpers | 400 for 403, still marked; a rescue may leap further; set-up only, and a skip on Windows. | Follows |
| The backups on narrow lines, `TestUserServiceUnderSystemd`, `TestAForgedTrailIsNotBelieved` | Only a `SlowDown` is retried; more checks. | Stricter |

## From `a068ad8` to `cd5a63c`

I am a model reader who wrote none of these changes. The verdicts come from reading, unless a row names a run. No script or model changed.

| Test | Change | Verdict |
|---|---|---|
| The tests that use `pipes.ask` | Its client took the name of Ruby's SDK, which is [still held](bug-js-held-body.md). | **Were weaker.** Three of them passed with no signs of life for an SDK that is known only by its header. Only the held cases have that name now, and all three catch that fault. |
| `TestAClientIsHeldUntilItsBodyCanMove` | The same. | **Narrower, with cause.** Its old form fails: an unknown SDK is no longer held, and 4 uploads of 10 were left sending for a minute. No test bounds that wait. |
| The witness's client | It reads an `Error` element that is left unclosed, [as the manual says](bug-mc-mv-loses-file.md). | The old form was wrong. The new one **was weaker**: an answer that then hung counted as a 503. That is a finding again, with a test. |
| `TestStewardsSettleWithinAMinute` | It lost its mark, and runs only with `-stewards`. | Stricter when run, with the same seed and limit: 60 runs passed. CI skipped it before too, but now no script runs it, so the manual lists it. CI's `TestManyStewardsDoNotShareTheSeatsOut` failed only 5 runs of 10 without the fix. |
| `TestALaptopPastItsOfferGivesUpItsSeats` | It [fills the index first](bug-offer-test.md). | As strict. It fails if a full laptop keeps its seats. |
| `TestABucketThatOnlyAGuestHasWrittenToIsListedLongAfterARescue` | It lost its mark, and the owner's gateway runs for five minutes. | An easier case, which fails without the sweep. The old one stays as an expected failure, under another name. |
| The three tests of an unknown rescue | Two erase the roster's notes. The third lost its mark, and keeps its case. | As strict. The case without notes stays as an expected failure. |
| The store's `writeOlder` | It leaves out signs that earlier formats did not keep. | Follows. With them the file is [taken for a backup](bug-rewritten-backup.md), which has its own test. |
| `TestAnSDKThatDoesNotWaitIsInvitedWithinASecond` (new) | rclone left it, as it is [held again](bug-rclone-held.md). | Follows |
| `objecttest`, `indextest`, `night`, `welcomes` | New interfaces. A reservation holds no absent record, as in the real index. | Follows |
| `TestGuards`, `TestARunThatOpensItsFileLateKeepsANote` (new), `TestACopyThatKeepsTheMetadataUndoesNoChangeOfIt` | Four edits follow their code, and three are new; a wait in the set-up; a shared helper. | As strict |
| `TestAServicesS3PortCannotBeTaken`, `TestRepairSaysWhatTheIndexWaitsFor`, `TestRescueAfterAHomeIsLostInAPowerCut`, `TestMistakesAreNamed` | More checks. | Stricter |

Each newly fixed bug's file names its finder, cause, fix and cost, and tests that exist. Eight had no cost, which I added from reading. [starved-founding](bug-starved-founding.md) is open, and has no test.

## `335ed2e`, `e891cbd` and `e39afca`

I am a model reader who wrote none of these changes. The verdicts come from reading, unless a row names a run.

| Test | Change | Verdict |
|---|---|---|
| `TestACopyThatKeepsTheMetadataUndoesNoChangeOfIt` | All 300 copies had to succeed. Any from the 33rd on could then get [503](bug-self-copy-metadata.md). | **Was weaker** than the refusal needs. A copy must now succeed if its version has room, and otherwise be refused with no effect. That the rest succeed is given up, with cause. |
| `TestTheLastOfManyCopiesThatKeepTheMetadataUndoesNoChangeOfIt` | It lost its mark. One race at the first copy without room took the place of 200 at the 128th. | Stricter at that copy, which it always reaches. But it takes the version's word for its room, and neither form caught a margin of an eighth in five runs. `TestTheLastCopyWithRoomStaysBelowTheNextChangeOfMetadata` does. |
| `keep` | It returns its error. | As strict. Every caller checks it. |
| `welcomes` | It passes `false` for an empty date, which showed nothing. | As strict |
| `TestALaptopThatOnceHeldAFailedWriteBringsItsWritesBack` | Its steps moved into two helpers. | As strict: the same steps, waits and checks. |
| `TestTheLastWritesOfASeatThatLeftEarlyComeBackAfterARescueFromOlderCopies` | A shared set-up, with two more keys and one more check. The seat still sleeps 1 s after the last write. | As strict, and still expected to fail with the same words. |
| `TestGuards` | Five more. | Stricter |

I ran clients on real processes against objects whose room was used up, which took 112 to 134 copies. These succeeded, and gave the object new room: rclone's `touch` and its `copy` of a changed time,
`aws s3 cp` with `--metadata` or the directive REPLACE, s3cmd's `modify` of a header or the class, `touch`, `chmod` and `chown` on s3fs, and `mc cp` with `--attr` or `--storage-class`.
rclone does not offer `settier` with our settings. Only `aws s3 cp --storage-class` onto itself got the 503, and exited with 1. A script must repeat that on one object over 32 times in a day, or in the month after a rescue, to meet it.

## `20c2ba4`, `8d8cc65`, `87e5a3d` and `7e15655`

I am a model reader who wrote none of these changes. The verdicts come from reading, unless a row names a run.

| Test | Change | Verdict |
|---|---|---|
| Eleven tests of the fence and its leases | `playUnnoted` keeps notes of rescues out of their roster. Their steps, waits and checks are the same. | As strict. A note would now stop the seats by itself, and hide a fault in the rules that they test. Their 13 guards ran, and each removed rule failed its test. |
| The same | I ran them once with the notes. | Ten pass. `TestARescueOutwaitsALease` gets a 503 where it wants the leased seats to serve, as the shared roster shows them the note across the cut. None gave an old answer. |
| `quiet`, in the tests of repair | A host that has asked a removed laptop only in part is not quiet. | Follows: `status` withholds its word then too, while that laptop answers. |
| `TestNothingToRepairNeedsEveryCopyAccountedFor` | Four more cases. The old ones are unchanged. | Stricter |
| `typing`, `testS3cmd` | A pause after each piece that is typed; a shared helper. | As strict |

`7e15655` only adds tests.
