Packages: status. Release: 0.4. Status: current.

# `status` and `doctor` found nothing wrong while a shared bucket waited for `device rekey`

**Found by** a model tester of the operator's tools. After a revocation on a stopped node, every write to the bucket got 503, and `doctor` exited with 0.

**Cause.** The check of keys looked only at the roster, and that of S3 only listed buckets.

**Fix.** A report on a device whose member has ever changed keys asks which buckets wait. `status` names the command, and `doctor` exits with 1.

**Test.** `TestGuestsGetNoNewKeysUnasked` in `e2e`.

**Cost.** Such a report reads each of the member's policies once more.
