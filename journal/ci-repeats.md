Packages: lab. Release: 0.4. Status: current.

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

## After shared rounds, clones and upgrades

All 34 spin searches gave their expected result on `7b58b3f2`. The index's simulator held for 440 fresh seeds, from 31001 and 32001, on the code of `2dfa07a3`: 160 plain, 160 with liars, and 40 of each other kind.

A whole CI run on `3453e0ef`, at a load of 350, failed in four tests:

| Test | Cause |
|---|---|
| `TestStrangersMoveNobody/key-flood` | Each device that started introduced its neighbours to each other, and their new link moved the trees. It failed 12 of 12. A host now greets none that shares a root with it. |
| `TestOverloadRefusesNewReadsSoThatTheRestAreOnTime` | Hosts declined fewer first pulls, so a large read was served late and not refused. It is refused again. |
| `TestBrowser` | By reading: the laptop that the test pauses had a copy as a stand-in, and the page rightly said that one was lacking. The test now waits for repair first. |
| `TestAnExpelledMembersSpaceReturns` | Not traced. It waits four minutes for 52 settlements. At a load of 100 to 200 the whole test took 163 s, and 221 s on `f6aa1d22`, so it has little slack. |

The fuzzers took 340 s in turn. Side by side they took 180 s, at that load.

## A whole run on `7b82bcaf`, at a load of 370

| Test | Cause | What was done |
|---|---|---|
| `TestReleaseArchive` | The archive lacked `check/`, which the journal links to. | It is packed. |
| `TestUpgradeOneNodeAtATime/0.3` | Before any upgrade, a device of release 0.3 had found only one of three laptops when its first request gave up. | The set-up waits until each device reaches a quorum. |
| `TestABlockWhoseCopiesAllSleepIsRebuiltAndAuthenticated` | A short read now pulls every row and uses the first to come, so it often never saw the spoilt one. It failed 4 of 18. | The other rows come later, so that the spoilt one is used. It passed 48 of 48. |
| `TestAHostWithASickDiskIsGoneUntilItRecovers` | By reading: five hosts each tell four of five others that the host is back, so one run in 3,125 misses a given host. That one learns at its next beat, and the test waits only a minute. It passed the next 100 runs. | Nothing. The cost in life is a needless copy at worst. |

## The lid's test on two cores

`TestClosingLidHandsOverFirst` failed the gate on `b2e53342`, and 3 of 14 runs on two cores afterwards. Each time a seat with records was still there after 4 s.

The first guess was a missed turn, as seats wait 3 s for each other. A trace showed otherwise: the right seat began within 0.5 s, and its change took 5 s.
Fifteen nodes were moving 370 empty partitions at the same time, on the two cores that the runner had given them all. Before that runner, the test had the whole machine.

The limit stays, and the test gets eight cores. On six it passed 6 of 6, and a whole hand-over mostly took 2 to 3 s against 5 to 9.
A laptop that is several times slower would see the same delay, since a voter does not put partitions with records first.

The gate's log had been cut to its end, which held only the nodes' logs. The summary now repeats each failed test's own last lines.
