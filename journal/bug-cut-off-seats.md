Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# Given-up seats that cannot know of the rescue go on serving

**Fixed for any device that has used the partition since the rescue.** For other devices, two fixes were **tried** and taken back, and one case is **impossible**.
Found by the model that fixed [after-rescue](bug-after-rescue.md), and by a model tester of that fix, on real processes.

**How it shows.** The members rescue a partition, and write. A gateway that reaches only the given-up seats reads the old version, and its writes can be outranked later. The seats have no doubt in three cases:

1. They stayed awake and in touch with each other, behind a cut.
2. They wake while the rest sleep, and are half of the roster that they know, as laptops were added or revoked meanwhile.
3. They wake while the rest sleep, and make half with a holder of the rescue that was restored from an image.

The last two also take a roster with no note of the rescue: see [second-rescue-fork](bug-second-rescue-fork.md). After revocations, the second [outlasts the note](bug-fork-outlasts-note.md), and misleads gateways that reach every laptop.

**Fix.** A gateway forgot a rescue when it restarted, which `keyroute rescue` then asked for. It now stores each partition's count of rescues before it uses an answer, and uses none from an epoch with fewer.
It asks the ranking instead. If half of the homes lack the rescue, even without any one laptop, that was a lie or has been lost, and the device forgets it.

**Tests.** `TestADeviceThatHasSeenARescueNeverUsesTheSeatsThatItGaveUp` has a guard. See also `TestADeviceForgetsARescueThatTheHostsDisprove`. `TestGivenUpSeatsThatStayAwakeServeNothing` has a device that has not seen the rescue, and is marked as open.

**Cost.** A small file on members' devices, written once for each rescued partition that they use.

**Tried for the first case.** A seat served only if it had heard half of the laptops within a generation, and every rescue waited for a generation. The cut-off seats then served nothing.
But three laptops of seven that stayed up refused everything once the others had been shut for a generation, with no rescue in sight. Such weekends are common, and this case takes members who sign for laptops that are running.
No rule can do better: the seats see the same in both worlds, so the absence that they outlast is exactly the time for which each rescue must wait.
Laptops that never sleep [hold leases](bug-night-blip.md), so a cut of theirs that heals within a day does no harm.

**Tried for the third.** A host that had rebooted counted as one that may have lost a rescue. Five homes, of which two were gone and three lost power, then never served again, and `keyroute rescue` found nothing stuck.
Each of those three sees what it would if it were the restored one, or one of the given-up seats beside it. Only an operator could tell them apart.

**Impossible for the second.** Half of a roster that wakes after any length of time must serve unaided. A rescue must also finish, in some finite time, when those same laptops are gone for good.
Laptops that sleep for longer than that see the same whether or not it took place, and so does a device that has been off meanwhile.
