Packages: index. Release: 0.6. Status: current.

# Unsure seats left a change to a removed laptop, and their partition stopped

**Found** by CI, where seed 6 of `TestChurn` failed once. Its log was cut short, so this is the likeliest cause and not a proven one. It was not shown on real processes. 0.5 has the same rule.

**How it showed.** All faults had ended, and each unsure seat said again and again that another was changing the epoch. That failed 1 of 265 runs of the seed, and 3 of 1,169 with fewer clients. Some partitions recovered after two minutes, and some not at all.

**Cause.** An unsure seat whose records do not count left the change to the seats whose records do. Those could all be on removed laptops, which may call nobody. Most seats were admitted, so no steward stepped in.

**Fix.** If each of those seats is removed or cannot write to its disk, the unsure seat mirrors one, as a steward does, and proposes. What it gives up is corroborated and set aside, as in an install.

**Cost.** None.

**Test.** `TestAnUnsureSeatEndsTheEpochIfNoSureOneCan` failed 5 runs of 5 without the fix, and none of 100 with it. A guard shows that the mirror is needed. The disk that takes no writes has no test.
