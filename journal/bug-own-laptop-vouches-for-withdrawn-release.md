Packages: roster. Release: 0.6. Status: current.

# A device took a withdrawn release on the word of a laptop that had slept too

**Found by** a model tester of the fix for [withdrawn-release-after-sleep](bug-withdrawn-release-after-sleep.md), on real processes.

**How it showed.** A keeper's device and laptop slept through a withdrawal, and woke with the other homes out of reach. The device installed the release, and kept it.

**Cause.** Any laptop's roster counted as fresh.

**Fix.** A laptop says if it has heard from no other home since it started or woke, and its answer then does not count.

**Test.** `TestALaptopThatIsBehindRefreshesNobody` in `internal/roster/gossip`.

**Cost.** A new field in the reply to `roster.list`.

**Not covered.** A laptop of 0.5 does not send the field. Two homes that have both slept through a withdrawal, and reach only each other, count as caught up.
