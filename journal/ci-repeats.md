# Repeats of the tests that failed by chance

Each test was run alone, on cores that other work kept busy. The old rates are those of release 0.3, from a model reviewer of CI.

| Test | Failed before | Failed after its fix |
|---|---|---|
| `TestAPortOutlastsItsSocket` | 29 of 1,500 | 0 of 1,500 |
| `TestALongDownloadUsesRelayedHoldersToo`, `TestPreviewsSpareRelayedHolders` | 10 of 695 | 0 of 300 each |
| `TestPlantedFaultsAreCaught` | 6 of 12 on a starved core | 0 of 50 |
| `TestALyingWardenNeitherEmptiesACarrierNorSeatsEmptyHosts`, with its guard | not recorded | 0 of 40 |
| `TestTheRemappingKindIsTheKernels` | 4 of 300 | 0 of 300 |

The warden's mutant, and the two tests of expulsion on real processes, have run only a few times, with no failure. That does not yet rule out their old rates.
