# Tests that changed with the fixes, and a second reader's verdict

A fault test that is wrong may be replaced only by one as strict. I am a model reader who wrote none of the changes. I read every change to an existing test, harness,
guard, model or script from `c3b0e3f` to `5854db3`, and later changes to tests that were added in between. The verdicts come from reading: I ran only one fuzzer, to count its inputs.
"Follows" means that the test follows an intended and journalled change of behaviour. Renames, comments and added cases are left out.

| Test | Change | Verdict |
|---|---|---|
| `TestFaultsUnderLoad`, and the witness's street | Their kills left the [note in memory](bug-one-home-stops-all.md), so a power cut had become a crash. | **Was weaker.** They erase it since `9c88223`. |
| `TestABackupThatFillsANarrowLineLosesNoFile`, and the restore's | Their shared helper came to retry any failure. | **Was weaker.** Strict again since `9c88223`. |
| `scripts/fuzz` | [A count of inputs](bug-fuzz-deadline.md), in place of 3 s. The count was 10,000, and 3 s on one core gave `config`'s fuzzer 53,953. | **Was weaker.** Now 100,000. The three slow fuzzers' counts were not compared. |
| `TestTenBackupsAndRestoresWithHostsOnNarrowLinesLoseNoFile` (new) | Six files each, not four. But it tries three times, and a tenth of the files may need that. At first only a `SlowDown` was retried. | **Weaker** than its first version. No file may be lost. |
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
