# A rescue that knew nothing of an earlier one let old versions replace later writes

**Fixed**, until laptops have joined or left a cooperative 64 times. **Open** after that, and so for any large one. Found by a model tester of the core, on real processes.

**How it showed.** Three homes were rescued once. Later all their laptops were away, were replaced and revoked, and the members rescued again and wrote. The old laptops returned. A few epochs later the old version was back, for good.
The same happens in simulation if the only old laptop that answers had slept through the first rescue.

**Cause.** A rescue leaps from the last epoch that any host knows. With no trace of the first, the second reused its range of epochs, so the lost branch had the higher versions.

**Fix.** Most homes hold every rescue, so one is forgotten only when laptops have joined, left or lost their disks. A rescue's number is now at least twice the count of laptops that have ever joined or left, and four more if no host knows any epoch.
The returning records are then of an earlier rescue, and are treated as any lost seat's.

**Tests.** `TestARescueThatKnowsNoEpochOutranksAnEarlierOne`, and `TestARescueFromALaptopThatMissedAnEarlierOneOutranksIt`, which has a guard.
`TestARescueOutranksAnUnknownOneAfterManyChangesOfLaptops` is the expected failure, and showed the loss in 20 runs of 20.

**Cost.** A version has room for 255 rescues, of which this may use up 132.

**Limits.** The number stops rising at 64 such changes. It also falls short if the forgotten branch had four rescues with no change of laptops, or if disks were emptied while one old laptop still knows an earlier epoch and the roster is the same.

**Rejected.** To refuse the other branch's records would lose all that only those laptops had. The signers' devices know of earlier rescues, but other members may sign the next.
