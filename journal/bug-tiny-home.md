Packages: quota, status. Release: 0.4. Status: current.

# With one tiny home of three, writes got no third copy

**Found by** a model tester of blocks. Three homes gave 300, 300 and 25 MB. A member stored 120 MB with no refusal, and 98 of 120 blocks stayed in two homes for good.

**Cause.** `roster.HomeWeights` left out a home under a tenth of the median, even if only two were then left. The space and the hosts' limits followed the two large homes.

**Fix.** Among three homes none is left out, so writes stop while the smallest has room. `status` and `doctor` name that home from the start, and say so when uploads are refused.

**What that broke.** A model tester of the fix found that with three large homes and a tiny fourth, one sick disk then stopped every write: the verdict left three homes, and the tiny one bounded them.
A first fix covered only three remaining homes, and a second tester stopped writes with two small ones. A verdict that would more than halve the limit now leaves it alone, so blocks have two copies until the laptop is back, as when one of three homes is gone. `TestASmallLaptopStopsNoWritesWhileALargeOneIsGone` and `TestSeveralSmallHomesStopNoWritesWhileALargeOneIsGone` show it.
That tester also saw the line "Space" vanish while full laptops slept. It goes by those that are awake too.

**Cost.** One of three keepers can stop writes by offering next to nothing. That keeper could already deny every block its third copy.
A cooperative that is past the new limit gets 507 until the small home offers more or another joins. Its blocks then get their third copies.

**Tests.** `TestThreeHomesPromiseNoMoreThanFitsInThreeCopies` and `TestSpaceSaysWhyWritesStop`.
