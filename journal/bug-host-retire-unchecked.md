Packages: api. Release: 0.4. Status: current.

# `host --retire` retired the last laptop of a third home

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** Among three homes `keyroute retire` refused, but `keyroute host --retire` exited with 0. Every new object then got two copies.

**Cause.** Only `retire` made the check.

**Fix.** It is made where the terms are signed, for both.

**Test.** `TestNoCommandRetiresTheLastLaptopOfAThirdHome` in `internal/membership`. `TestALaptopChangesItsOfferOnlySoOften` had relied on the gap, and has a fourth home.

**Cost.** None.
