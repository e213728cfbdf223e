Packages: index. Release: 0.7. Status: current.

# Tests that changed with rows and logs

| Test | Change | Reason |
|---|---|---|
| `store`: `TestEarlierFormatsOpenWhole`, and the helper `earlierFiles` | The store that makes the sample uses no logs. | They rewrite its file in formats 1 and 2, whose rows hold their bodies. The store that opens the result is as before. |
| `store`: `TestTheFileShrinksAfterACopyIsDropped` | Its store uses no logs. | With logs its file stays under the 4 MB from which one is shrunk. `TestLogsGiveTheRoomOfDeadBodiesBack` checks the logs. |
| `index`: the helper `rot` | It also flips the bytes in the logs. | A body may be there now. |
| `index`: `TestARottenSeatAddsUnderASecondToAStreamOfWrites` | The record's name rots, and not its value. | Its reader has the body, so a seat reads only the row, and did not notice. The seat loses the same record, and the limits are the same. |
| `e2e`: the test in `quota_test.go` that fills an offer with records, and `TestScaleHost` | They measure the file and its logs together. | The host counts both. |
| `check`: the patchwork and garbled disks | They also take back, lose and garble the logs. | More faults. |
| `indexsim`: the guards of `store` | Four follow their lines to new names. | Each removes the same rule. |
| `indexsim`: `TestAnOverloadedBucketShedsLoadAndRecovers`, which is new | Writes must be a twentieth of the capacity, and not a tenth. | That only shows that they are not starved. Eight runs gave 0.12 to 0.24, too near for a test whose luck changes with the code. |
| `indexsim`: `machines` | A processor can be slower. | For the test of overload. The default is as before. |
