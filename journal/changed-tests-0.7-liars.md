Packages: index. Release: 0.7. Status: current.

# Tests that changed with endorsements

The rule is in [its entry](one-liar.md#a-copied-record-is-vouched-for). A second reader has [checked this list](old-disks-and-liars-checked.md#the-changed-tests). The first three rows allow more time, as a write now has three rounds.

| Test | Change | Why |
|---|---|---|
| `TestReadIsOneCallToEachSeat`, `TestConditionsCostNoRound`, `TestWrongClocksOnSeatsStopNoWrite`, `TestOnlyABusyGatewaySendsParcels`, `TestABucketSharedWithEveryone`, `TestAKeyWithManyVersionsIsAsQuickAsAnother` | A write may take one round trip more. | The round of endorsements. |
| `TestABatchSharesItsRounds` | Two batches may take four round trips, not two and a half, and take 28 calls, not 20. | The same, and a courier passes each put on. |
| `TestEpochsNameTheirRecordsByAHashFromTheFourthLevel` | The first write at level 4 may take 3 s, not one. It and its neighbour are founded below that level. | That write waits for the change to a strict epoch. |
| `TestASwapThatOthersOvertookGetsATrueAnswer` | The overtaking writes run over lines that are twice as quick. | They must still end before the swap's patience does. |
| `TestASeatThatHasMissedALockRefusesToo` | The thief is told that the version is locked, and not that there is no quorum. | A majority now refuse to endorse the deletion. |
| `TestAnEndorsementShowsThatALoneRecordIsTrue`, `TestAnEndorsementIsNoProofOfAnotherRecord`, `withATrueTicket` | They show an endorsement in place of a ticket. The second also alters the contents. | Seats keep no tickets. |
| `TestASeatThatCannotProveItsRecordStopsNoChange`, `TestOldDisksDisownNoWrite`, `TestSeatsAgreeThoughOneHasARevokedDevicesFailedWrite`, `TestRecordsThatNobodyCanProveStopNoChange` | The writer is revoked, where its ticket was pushed out. The third has five homes, not eight. | That is how a record now comes to be doubted. |
| `TestASeatThatIsLeftToCatchUpStillGivesItsWrites`, `TestAnOldDiskBringsBackNoRefusedWrite`, `TestABatchsTicketIsGoodOnlyForWhatAMajoritySigned`, `putEdited` | The record that they plant or put is endorsed. `putEdited` also wants the same answer to both calls. | Any other is refused for that alone. |
| `TestAnUndoGivesWhatTheBucketHeldThen` | A failed write waits until a generation has begun. | The test loses all copying meanwhile. With longer writes, one seed did so just as the seats changed. |
| `TestAWriteThatWasReadStaysInTheHistory`, `TestEachWriteOfABatchHasItsOwnOrderAndAnswer`, `TestNoCarrierSwapsTheContentsOfAParkedWrite` | The later write starts sooner, a body is spoilt after its endorsement, and most wardens wake. | They passed without their guards. Each now fails without it. |
| `TestAGuestsTombstonesStopOnlyTheGuest` | It waits up to a minute for the records to expire, as its neighbour does. | It looked every 19 s for the last generation, and now saw it 4 s after its start, before the seats had dropped them. |
| The lying proposers | Their epochs are strict. | The same. |

No second reader has checked these two:

| Test | Change | Why |
|---|---|---|
| `TestVersionsCostAReadOrAWriteNoRound` | A write and a delete take exactly three rounds, not two. | The round of endorsements. Versions still add none. |
| `putEdited`, for `TestWritingToTheEmptiestSeatGainsLittle` | A record that is over the quota is endorsed, and its put refused. | An endorsement does not check room. The test still wants all but one refused. |

## In the last pass

[Its entry](liars-last-pass.md) has the rules. No second reader has checked these.

| Test | Change | Why |
|---|---|---|
| `TestARemovedManagerCannotMoveAGroupsBucketsToASuccessor` | It shares its scene with a new test, and is still expected to fail. | The group no longer counts as restored, but has still left. |
| `TestOneMemberLeavesOthersRoomToShutDevicesOut` | It also asks for a 257th device. | That refusal had no test. |
| Two guards of `reconfig/marks.go` | Their edits follow a renamed receiver. | Voters now share that code. |
