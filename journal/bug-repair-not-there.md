Packages: repair, status. Release: 0.4. Status: current.

# `status` showed repair that was done, and passed over a removed laptop's disk

**Found by** model testers of blocks and of the fixes. After three runs with faults, with every block in three homes, `status` said for instance "47 blocks (9.5 MB) to copy". The second half was found by reading.

**Cause.** A job that had failed paused for up to ten minutes, and went on reporting what it lacked then. The blocks had meanwhile come as third copies. That is what a simulation shows; the testers' runs were not repeated.
And a removed laptop whose disk does not work lists no blocks, which `status` took for "Nothing to repair".

**Fix.** Any change to a volume cuts its job's pause to five seconds. While a removed laptop reports a disk fault, `status` says "Unknown", and what to do.

**Tests.** `TestBlocksThatHaveArrivedAreNotReportedAsLeft`, and "its disk does not work" in `TestNothingToRepairNeedsEveryCopyAccountedFor`.
