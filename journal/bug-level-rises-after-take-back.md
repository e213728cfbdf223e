Packages: roster. Release: 0.6. Status: current.

# The level rose after all laptops had been taken back to 0.5

**Fixed.** **Found by** a model tester of the operators' tools, on real processes.

**How it showed.** The manual allowed going back until the level rose. Four laptops did so. A week later the level rose all the same, and they counted as asleep. Nothing was lost.

**Cause.** A level that one settlement has named counts from the next, whatever the laptops support by then. Nothing showed that one had been named.

**Fix.** `status` and `doctor` say when a rise is final, and the manual's limit for going back is that moment.
By reading, a program on trial could bring the same about, as it announced its level at once. It now waits until it has passed.

A laptop also signs no settlement that would raise the level past its own program. That changes no format, and no rule of the tally. So if half of the homes go back to 0.6 or later, the level waits for them.

**Tests.** `TestALevelThatASettlementHasNamedIsCalledFinal`, `TestAProgramAnnouncesItsLevelOnlyAfterItsTrial`, `TestTheLevelWaitsWhileMostLaptopsHaveGoneBack`.
Once, four real laptops went back from a build of level 4 after it had been named. Three weeks of 20 s later they still served at level 3, and it rose once they had upgraded again.

**Cost.** While the level so waits, no week is settled, and open motions do not become final. A home that is to be left behind stops signing a week sooner.

**Later.** A settlement in person also made the level count. Members' devices now refuse one that would leave half of the homes behind (`TestNoSettlementInPersonRaisesTheLevelPastHalfOfTheHomes`).
Laptops of 0.5 made the second settlement by their own rule, but no release works beside those any more. Fewer than half of the homes that go back against the warning are left behind, like any that never upgraded.
