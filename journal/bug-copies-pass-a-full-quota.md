Packages: block. Release: 0.6. Status: current.

# Copies between buckets were taken with a full quota

**Found by** a model tester of the blocks, on real processes.

**How it showed.** PUTs got 507 from 1.07 quotas on. CopyObject to another bucket got 200 until the member had over three.

**Cause.** A PUT asks its holders whether it may begin. A clone did not, so each of its blocks passed for part of an upload under way, which may overdraw.

**Fix.** A copy's first block in each volume asks, and those blocks are stored before the rest. If the holders refuse, the block is written as a PUT's is, and gets that answer.

**Test.** `TestCopiesStopAtTheQuota`.

**Cost.** A copy of over 1 MiB takes three more round trips.
