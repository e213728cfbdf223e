Packages: s3. Release: 0.6. Status: current.

# A copy that began again was refused for its own first try

**Found by** a model tester of the fix for [copy-takes-double](bug-copy-takes-double.md), which caused it. A copy of 0.47 quotas got 507 after one rotten block.

**Cause.** Any stray block made the whole upload begin again, and the first try's clones still counted against the quota.

**Fix.** A copy begins again only within its first 16 blocks.

**Cost.** A later fault leaves stray blocks, as before.

**Test.** `TestALongCopyIsNotStoredAgainForOneStrayBlock`.
