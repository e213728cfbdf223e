Packages: block. Release: 0.7. Status: current.

# Tests that changed with stripes

Parity across objects is gone, and [stripes](stripes.md) take its place. Nobody but their author has read these changes yet.

| Test | Change | Why |
|---|---|---|
| All of `internal/block/parity`, and `internal/repair/parity_test.go` | Deleted | Their code is. `internal/block/stripe` and `internal/repair/rows_test.go` test the same things of rows: rebuilt reads, rot, naps, restarts, deletes and revival. Small objects no longer have parity, so nothing replaces the test of that. |
| `placement`: the two tests of parity's share of the ration, and that of the groups' depth | Replaced by two of the ration beside rows, and on empty disks | The ration has no parity. |
| `TestFilmsGetMoreThanThreeCopiesBesideManyPreviews`, the open bug `spread-films` | Deleted | It asked the ration for what rows now give outside it. `TestRowsAreMadeWithinAMinuteAndStandInForAnySliceOfAnyRange` takes its place. |
| `TestALargeObjectIsSpreadEvenlyButABackupGainsNoVolume` | Plays only 19 homes | From 20, large objects are striped, and the wider spread is deleted. |
| `TestBackupStaysOnTwoVolumesWhoeverSleeps`, `TestBackupMovesOnFromAFullVolume`, `TestOwnVolumesTakeAWholeQuota` | Run at level 3 | Their 30 and 60 homes stripe at level 4. Two new tests ask the same of groups. |
| `queue_test.go`, `window_test.go`, `restored_test.go` | Follow changed signatures | |
| `TestCity`, a measurement | Its large objects are striped. | |
| `repairsim`: parity against spare copies, and a photo with three copies | Ask the same of rows, and of a preview and an album | The model follows the product. |
| The audit's `spare_limit` | **Is looser.** It held spare copies and parity to 0.75 together. It now holds spare copies to that, and rows to 0.62 of what they cover. | Rows are not rationed. Where a quarter of a store is small objects, as in the lab, the two come to 1.1. |
| `workloads/first-night.json` | Has `empty_disks`, which lifts those limits | It is a new cooperative. Every other workload now sets `spare`, so that the lab's empty disks do not flatter it. |
| The scene `parity` | Replaced by `rows` and `rising-rows` | They also demand that rows are made, and that one good row is enough. |
