Packages: index. Release: 0.6. Status: current.

# A removed founder's old epoch kept new homes from taking a partition over

**Found** by a model fixer, in 2 of about 1,200 runs of seed 6 of `TestChurn`. It was not shown on real processes.

**How it showed.** Nearly all laptops had been replaced, and the removed ones were on. The new ones never believed the latest epoch, so the partition took no more writes.

**Cause.** A hearing asks the founders. One held an old epoch in which it had no seat, and whose end no chain or trail showed any more. Its seats had all moved on, but were not asked, as only a ranked host's word is followed up. So two epochs stood, and neither was backed.

**Fix.** A hearing that would end so first asks the seats of those epochs. It does that twice at most, so that liars cannot keep it going. What is believed on which testimony has not changed.

**Cost.** Such a hearing can take 5 s longer.

**Test.** `TestNewHomesTakeOverThoughARemovedFounderHoldsAnOldEpoch` failed 10 runs of 10 without the fix, and none of 30 with it.
