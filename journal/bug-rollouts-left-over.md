Packages: upgrade. Release: 0.7. Status: current.

# Three ways in which a rollout could go wrong unattended

**Found by** [a model reviewer](roster-third-pass.md), by reading.

**`first-wave-gone`: fixed.** A laptop on which there is a verdict no longer counts in a wave. A release that silences its laptop looks the same, so the rollout stops once three homes have gone unproved.
Each costs the wait for a verdict, and a bad release can now cost three laptops in place of one. A laptop's turn still demands that the others can do without it. The test is `TestAHomeThatGoesForGoodGivesUpItsPlaceInTheWave`.

**`wrong-release-stays`: fixed for hangs.** A program that has a way back probes itself, and panics after ten minutes awake without an answer. A watch in the supervisor was rejected, as an installed 0.6 is never replaced, and crashes are counted under both.
A hang that spares commands, the index's list of seats and repair is not seen. `TestOnlyAProgramThatHangsAndCanBeTakenBackCrashes` has the rule, and no real process was hung. Wrong answers are [a limit](../docs/limits.md#wrong-release).

**`by-hand-below-level-3`: fixed.** Below level 3, a node ends once a fresh roster shows a laptop of 0.6. It takes part for the seconds until then.
To refuse every start below that level would shut out the data of 0.5 and earlier, whose nodes are replaced all at once. To go by the stored roster would refuse a node that had slept through the rise.
The test is `TestAProgramInstalledByHandRefusesToRunBesideTheLastReleaseBelowLevelThree`.
