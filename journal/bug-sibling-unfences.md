Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# Given-up seats still served if their homes had other laptops, or one disk was emptied

**Found by** a model tester of the index's fixes, on real processes.

**How it showed.** Two homes of three backed a rescue through their second laptops. Their first laptops woke at night, served an old version, and acknowledged a PUT that was lost.
Among five homes, two given-up seats did the same beside a host that had lost the rescue with its disk.

**Cause.** The fence of [after-rescue](bug-after-rescue.md) needs "half of the homes" and "most homes" to have a laptop in common that remembers. A home spoke through any of its laptops, and an empty disk counted as any other.

**Fix.** In both counts a laptop is only its share of its home. One host whose disk was empty at its start, and that has been sure of nothing since, is left out of the half.
A hearing prefers a rescue that enough hosts hold to the branch that it gave up. That branch had won by numbers, once its seats had taught it to new hosts (`TestGivenUpSeatsOfMostHomesHearTheRestFirst`).

**Tests.** `TestGivenUpSeatsDoNotSpeakForTheirWholeHomes` and `TestAnEmptiedDiskClearsNoGivenUpSeat`, each with a guard that makes it fail.

**Cost.** Where no seat has stayed awake, service needs half of the near homes' laptops by weight, and not one laptop in half of them. A rescue needs most.

**Still open.** If the second laptops were added while the first ones slept, as in the tester's script, those know only their old roster. They are then two laptops of three with the third asleep, which must be able to serve.
The same holds for a disk from a backup, which cannot know that it is old. If that leaves the rescue with too few holders to be believed, hearings prefer the old branch by day too.
