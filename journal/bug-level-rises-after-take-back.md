# The level rose after all laptops had been taken back to 0.5

**Fixed only in what is said and announced.** **Found by** a model tester of the operators' tools, on real processes.

**How it showed.** The manual allowed going back until the level rose. Four laptops did so. A week later the level rose all the same, and they counted as asleep. Nothing was lost.

**Cause.** A level that one settlement has named counts from the next, whatever the laptops support by then. Nothing showed that one had been named.

**Fix.** `status` and `doctor` say when a rise is final, and the manual's limit for going back is that moment.
By reading, a program on trial could bring the same about, as it announced its level at once. It now waits until it has passed.

**Tests.** `TestALevelThatASettlementHasNamedIsCalledFinal`, `TestAProgramAnnouncesItsLevelOnlyAfterItsTrial`.

**Not changed.** Laptops that go back after that moment are still left behind, as in the tester's script: 0.5 makes the second settlement, by its own rule. To name the level a week later would only move the moment.
`TestTheLevelDoesNotRisePastLaptopsThatHaveAllGoneBack` is the expected failure.
