Packages: node, upgrade. Release: 0.6. Status: current.

# A release that failed after its trial was kept, and went on spreading

**Fixed**, as far as one program can judge another. **Found by** a model reviewer of the manual, which admitted it.

**How it showed.** A program passed its trial, and then crashed at every start. The node stayed down until its owner deleted `programs/`. After seven minutes the others took it for asleep, and followed it one by one.

**Cause.** Only a trial took a program back, and only a laptop that answered could say how the release had fared.

**Fix.** Three crashes within a day take a program back. A release spreads in waves, and a laptop reads blocks back from those ahead of it. [Upgrades](../docs/keepers/upgrades.md#going-back) has the rules.

| Question | Chosen | Rejected |
|---|---|---|
| Who knows that going back is safe? | The old program records its level, and the new one ends the way back when it hears of a higher one. With no record there is none. | The supervisor reads the roster: it may be years older than that file. |
| Who counts? | The supervisor. Under one of 0.5 or 0.6, the program itself, by the runtime's crash output. | The program alone, by starts with no clean end: three power cuts would count. The supervisor alone: no laptop of today would ever have it. |
| A bad setting crashes a sound release | If the old program fails within 30 s too, the release is put back. | |
| Who is in a wave? | Whoever comes first, by announcements in the roster, made before the restart. | Answers to a call: a laptop that has crashed gives none. A fixed order of homes: the first may never consent. |
| Who examines the upgraded laptops? | Laptops of the old release, on blocks that members have just stored. | Members' devices, with objects of their own: a laptop would wait for one that may never be on, and must trust its word. |

**Tests.** `TestAReleaseThatFailsAfterItsTrialStopsAtOneHomeAndIsTakenBack` on real processes; `crashes_test.go`, `TestAReleaseSpreadsInThreeWaves` and `TestALaptopThatGivesWrongBytesOrNoneFailsItsReadBack`.

**Cost.** Two more days awake for a rollout, or one under 20 homes. Two announcements for each laptop and release. Up to 1.5 MB read back before each restart. The release before stays on the disk.
A first laptop that has gone, or that lies, holds the rollout up until one keeper says `--anyway`.

**What it cannot see.** Wrong answers of the index, a fault of one system that no first home has, and a hang after the trial on the laptop itself, which stops the waves but is not taken back. Nor can the step from 0.6 have waves, as 0.6 decides when to restart.
