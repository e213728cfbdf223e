Packages: bucket, object. Release: 0.7. Status: current.

# Tests that changed with the one commit

[The decision](one-commit.md) has the reasons. A second reader, a model, compared the ten tests that kept their names, and the list of those that went. It did not read the two replacements or the harness.
Two ask less than they did. `TestAWriteWithAnOldTicketIsUndone` no longer covers a thief who has not been revoked, and `TestSeatsTellAWriterTheTimeOfWhatItReplaces` wants a bound where it wanted one value. Both follow from changed behaviour, and were left.
The deleted tests include `TestVersioningAndLockingAreNeverTakenBack` and those of a refused change of versioning, whose mechanism is gone.

| Test | Change | Why |
|---|---|---|
| The tests of seats and devices of 0.5, in `index/trace_test.go`, `object/versioning` and `e2e/openbugs` | Deleted. A write that the seats cannot trace now gets 503, for an owner too. | 0.7 does not run beside 0.5. The cases of a search that is too long stay. |
| `TestARetryIsPlainlyRefusedOnlyIfNoAttemptTookEffect` | It checks the outcome, not a wrapper. | The wrapper is gone. |
| `TestARepeatedCompleteIsNotRefusedForAPartThatWasReplacedMeanwhile`, `TestARepeatedCompleteIsNotDeniedAfterAnAbortGaveItUp`, `TestARetriedCopyIsNotRefusedForItsChangedSource` | They want the first answer, where they took 503 or 409. | Stricter |
| `TestABatchFreesRoomThoughSomeOfItsDeletesFindNone` | 503 in place of 507. It also wants 507 for a batch with no effect. | 507 said that nothing was deleted. |
| `TestAnUploadIsDatedNoLaterThanByItsClientsClock` | It is now `TestAnObjectIsDatedByTheSeatsWhateverItsGatewaysClockSays`, and wants the opposite for a slow clock. | [The promise changed.](bug-sync-slow-clock.md) |
| `TestAnUploadThatWaitedForAPausedGatewayIsDatedByItsSignature` | Replaced by a real pause, which wants a refusal. | It could not tell a pause from a slow client. |
| `TestSeatsTellAWriterTheTimeOfWhatItReplaces` | It wants the slow gateway's object dated after the first. | The date is no longer an hour early. |
| `TestAWriteIsLackingThoughItsDateIsBeforeTheDeletionThatItFollowed` | A multipart upload gives the early date. | A caller can no longer give one. |
| `TestTwoWrongClocksMisleadNoUndo`, `TestTwoClocksThatWereWrongMisleadNoUndo`, `TestAWriteWithAnOldTicketIsUndone` | They want a refusal that changes nothing, and then the right version from a time in the history. The thief is revoked first. | They were expected failures, which wanted the right version from a time that does not tell it. |
| The harness of `lifecycle/sweep` | The index's client has the device's clock too. | It moved only half of a device's clock, which now shows as dissent. |
