Packages: index. Release: 0.6. Status: replaced by [waiting for the absent seat](index-no-leaps.md).

# A keeper's word for a restored disk undid acknowledged writes

**Fixed in 0.7, which [waits](index-no-leaps.md) in place of the word.** `TestAnOldDiskThatNoNodeCanTellUndoesNoWrite` was the expected failure. What follows is the partial fix of 0.6. The manual admitted it. The same rule narrows [`several-old-disks`](bug-several-old-disks.md).

**Cause.** Two seats of three acknowledge a write. One is put back from an image, and the other sleeps. On the keeper's word, the first and the third then begin an epoch without the write.
Neither can tell, but the device that made the write can, and nobody asked it.

**Fix.** The [proposer asks](../docs/contributors/old-disks.md), whenever it would do without a seat on the strength of a word or of two rebooted disks.
To ask when the word is given would be too early. With `never_restored` nobody can be heard yet, and the laptop alone cannot know whether its fellow has the write.

- A mark is not signed, so any member could invent one. It only has the change wait for seats that are away and not lost, which is what happens with no word.
- A device keeps the mark of its last write in each partition apart from the others, or later reads would push it out.
- A proposer remembers the marks that it has heard, so the device may go to sleep.

**Tests.** `TestAMistakenWordUndoesNoWriteThatADeviceKnowsOf` and `TestTwoOldDisksUndoNoWriteThatAnotherNodeKnowsOf` fail without the rule.
`TestAFalseMarkStopsNoPartitionByItself` and `TestReadsAndRestartsPushOutNoMarkOfALastWrite` cover the first two points.
`TestAMistakenWordThatNoNodeCanTellUndoesNoWrite` is the expected failure. Its device is now off.

**Cost.** One call, at level 3, which devices of 0.5 do not answer. If a seat is away after a power cut, and an owner's device is off, each partition with records waits up to 2 s longer.
Under a word, it also waits until its proposer has run for 15 s. A standby that has copied a failed write from the absent seat keeps the partition waiting for that seat, and so can a member's lie.
Each proposer asks for itself, so one that first tries after the device has gone knows nothing.

**Two gaps,** which a model tester of the fix showed on real processes, are closed.

| Gap | Fix | Test | Cost |
|---|---|---|---|
| A proposer took whom to ask from its own policies, so it asked nobody about a bucket that was made after the image. | Up to 256 devices, it asks them all. With more, each laptop would call thousands after a power cut. | `TestAMistakenWordUndoesNoBucketThatIsNewerThanTheImage` | Any device that is off now causes the waits above. One that has no bucket there is then passed over for 15 s. |
| A device stored its marks once a minute, so a crash just after a write lost that mark. | The mark of each partition's last write goes to a slot of a second file, before the write is acknowledged. | `TestADeviceTakesNoOldAnswerAfterARestart`, where it crashes at once | One write of 256 bytes for each record, with no sync. So the device's own power cut can still lose the mark. |
