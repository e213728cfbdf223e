# Repeats of the tests that failed by chance

Each test was run alone, on cores that other work kept busy. The old rates are those of release 0.3, from a model reviewer of CI.

| Test | Failed before | Failed after its fix |
|---|---|---|
| `TestAPortOutlastsItsSocket` | 29 of 1,500 | 0 of 1,500 |
| `TestALongDownloadUsesRelayedHoldersToo`, `TestPreviewsSpareRelayedHolders` | 10 of 695 | 0 of 300 each |
| `TestPlantedFaultsAreCaught` | 6 of 12 on a starved core | 0 of 50 |
| `TestALyingWardenNeitherEmptiesACarrierNorSeatsEmptyHosts`, with its guard | not recorded | 0 of 40 |
| `TestTheRemappingKindIsTheKernels` | 4 of 300 | 0 of 300 |
| That test without its guard, which must fail | 17 of 76 passed | 0 of 30 passed |
| `TestAnExpelledMembersSpaceReturns` | 1 of 6 | 0 of 25 |
| `TestAnExpulsionIsFairAndCanBeUndone` | 1 of 2 on starved cores | 0 of 25 |
