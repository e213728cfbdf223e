Packages: status. Release: 0.4. Status: current.

# `status` gave the signal to wipe removed laptops that had not been upgraded

**Found by** a model tester of the operator's tools. Under 0.3 three keepers each swapped a laptop, and left the old one running with the only copies. Everything else was then upgraded.
`status` said "Nothing to repair", `doctor` found all good, and `rescue` offered to lose everything. After a wipe and that rescue, all 24 objects were gone.

**Cause.** Each check of protocols looked only at admitted laptops. A removed one that speaks another protocol was taken for one that is off.

**Fix.** `status` and `doctor` name such laptops as trouble, and the repair line says not to wipe them. `rescue` refuses. An expelled keeper may never upgrade, and must not hold a veto, so `--without-removed` goes ahead.

**Cost.** The warning can outlast the laptop, until the node that gives it restarts.

**Tests.** `TestARemovedLaptopOnAnotherVersionIsNotTakenForOff`, and on real processes `TestRescueWaitsForARemovedLaptopToUpgradeUnlessToldNotTo`.
