# Tests that changed with the last losses of the index

For a second party to check.

## A power cut waits for no lost seat

P35 forbids the wait that these tests demanded. Release 0.6 did not have it.

| Test | Change |
|---|---|
| `TestAfterAPowerCutAFewHomesWaitUntilTheLastSeatIsBackOrLost` | Replaced by `TestAfterAPowerCutAFewHomesGoOnWithoutOneSeat`, which demands the opposite, and `TestAFewHomesGiveASlowerSeatTimeToShowOldDisksUp`. |
| `TestTwoOldDisksUndoNoWriteWhileASeatIsAway` | Split. With the writer on, it is `TestTwoOldDisksUndoNoWriteOfADeviceThatIsOn`, unchanged. With a standby, the write must now be served without the wait. With nobody who knows, it is an expected failure of the limit `several-old-disks`. |
| `TestANewDeviceLosesNoWriteOnAForgottenBranch` | An expected failure of that limit: two images, and all who know are cut off. |
