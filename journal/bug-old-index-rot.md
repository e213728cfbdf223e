Packages: index. Release: 0.4. Status: current.

# Rot in an index of 0.1 or 0.2 stopped a bucket after the upgrade, or crashed the node

**Fixed.** Found by a model tester of the operator's tools, on real processes.

**How it showed.** One bit of a partition's state was flipped before the upgrade. With three laptops the bucket answered 503 for good, or that node crashed at every start.

**Cause.** Format 1 has no checksums. The rewrite took any state that decoded, and gave it a good checksum.

**Fix.** A state holds its epoch twice, the second time as the head of its chain. It is taken only if the two agree, and name the partition of its key (`store/plausible.go`).
Otherwise it counts as rot, and the seat copies from the others. So does a record under a partition that does not exist.

**Test.** `TestRotInAnEpochOfTheFirstFormatIsNotCarriedOver` flips a bit in each byte of an epoch.

**Limit.** Format 1 has nothing to check a state's flags against, or the founders' keys in a partition that has had no epoch. A file that 0.3 has rewritten is not checked again.
