Packages: roster. Release: 0.4. Status: current.

# Once keepers lowered their offers, older data was refused repair

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A member stored 180 MB among three homes of 400 MB. Two keepers lowered theirs to 250 MB, and one then got an empty disk. It stopped fetching with 39% free, and 27 objects stayed in two homes.

**Cause.** A host takes copies up to a bound that rests on the member's largest quota ever. That was worked out from each laptop's *present* offer.

**Fix.** It uses each laptop's largest offer: that of its claim, or of its largest terms, which the roster now keeps beside the latest.

**Test.** `TestPeakQuotaOutlastsLowerOffers` in `internal/roster/ledger`. `TestHostsSetTheirOwnTermsWithinTheCap` expects the one statement more.

**Cost.** One more statement for a laptop that has raised its offer and lowered it again. Two homes' false offers widen the bound for good, within 90% of a disk.

**Not covered.** An offer that was raised and lowered again before the upgrade is forgotten.
