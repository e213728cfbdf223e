Packages: index. Release: 0.4. Status: current.

# Quick restarts with one of three homes asleep blocked new buckets

**Fixed.** Found by a model tester of the index's fixes, on real processes.

**How it showed.** One of three homes slept, and the other two nodes were restarted six times, 6 s apart. Old buckets served, and 16 of 16 new ones were refused.

**Cause.** A node's note or will vouched for its last four runs only. Empty partitions wait for 20 s after a start, so they went on naming a run that had dropped off the list.
A node that kept crashing did the same. A model tester of the core then found it as `five-restarts`: a laptop that was restarted five times while offline stopped every bucket.

**Fix.** The list also keeps every run that a stored epoch names (`seat/lineage.go`). While an epoch names a run of the will, it keeps all runs since, as the will may have been granted to any.

**Test.** `TestEmptyPartitionsOutlastManyQuickRestarts`.

**Cost.** Nine bytes in a report for each further run. The list holds 256 at most, so a will is lost after that many crashes in a row with no change of epoch. Notes and wills with four runs open unchanged.
