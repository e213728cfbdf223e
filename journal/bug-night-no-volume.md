Packages: block. Release: 0.4. Status: current.

# At night, writes were refused although two homes were awake

**Found by** a model tester of the core. Among 15 homes, two laptops of 100 GB stayed awake and 13 of 300 GB slept. 45 of 100 small PUTs got 503.

**Cause.** Among under 64 hosts a writer looked at only 256 volumes. Two small laptops are both holders of about 50 of the 16,384.

**Fix.** The search goes on for as long as two homes may take the block. If no volume has two of them as holders, they stand in for the sleepers of one, as they do for a backup, and hand the blocks on later.

**Cost.** In that last case a write first spends tens of milliseconds of processor time, several times over, on looking at every volume.

**Test.** `TestTwoSmallLaptopsThatStayAwakeTakeEveryWrite`.
