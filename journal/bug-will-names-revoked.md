Packages: index. Release: 0.4. Status: replaced by [waiting for the absent seat](index-no-leaps.md).

# A will named a revoked laptop, which then went for good

**Fixed.** Found by a model tester of the index's fixes, on real processes. No release had wills.

**How it showed.** Among three homes, a revoked laptop kept running while the other two were shut down in turn, and was gone in the morning. The buckets needed a rescue.

**Cause.** It was the only fellow there when the last laptop stopped, and so became the executor.

**Fix.** A removed laptop is passed over, as [a sick one](bug-will-names-sick.md) is.

**Test.** `TestAWillPassesOverAFellowThatIsUpButOfNoUse`.

**Limit.** It keeps its seat while it runs. So if it goes while the other two are off after a power cut, [they wait for it](bug-one-home-stops-all.md).
