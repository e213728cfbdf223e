Packages: index. Release: 0.6. Status: current.

# A seat with an emptied disk followed a sleeper's old epoch, and its partition stopped

**Found** by a model fixer, at seed 1567 of 2,900 of `TestDusk`. It was not shown on real processes. By reading, 0.5 has it too.

**How it showed.** All six laptops were on, and the partition did not serve again. Two seats held the latest epoch and needed the third, which had gone back to an earlier one and would not leave that.

**Cause.** Four seats became three, of which two alone signed a further epoch. Its chain dropped the link that had ended the epoch of four, and two signers of four do not show that it has ended.
Trails bridge such a gap, but a power cut had ended those. The emptied seat heard first from the fourth, which had slept, and that epoch then had most homes on its side.

**Fix.** A link with under three votes no longer drops the last one that has more.

**Cost.** Such a chain is longer by a link or so. Any release verifies it. A host of 0.5 still drops that link from the chains that it extends.

**Test.** `TestAnEmptiedSeatLeavesASleepersOldEpoch` failed 30 runs of 30 without the fix, and none of 30 with it.
