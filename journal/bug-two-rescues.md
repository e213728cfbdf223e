Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# After a second rescue, the laptops of the first brought back no overwrite or deletion

**Found by** a model tester of the core, on real processes.

**How it showed.** An overwrite, a new key and a DELETE reached only two laptops, which a rescue gave up. Two generations later the partition needed another. When the laptops returned, only the new key came back.

**Cause.** A record may replace another only if its blocks cannot have been collected. That was counted back from the latest rescue, though nothing had been collected since the first.

**Fix.** A rescue of a partition that is still salvaging counts on from the earlier rescue, and not from the present generation. Two bits of the generation say how many came in a row.

**Tests.** `TestLaptopsBringTheirWritesBackAfterASecondRescue` and `TestRescuesInARowKeepTheFirstOnesHorizon`.

**Cost.** Tombstones from between the rescues are kept for up to 30 generations longer. From the fifth rescue in a row on, each moves the limit by one generation. A second rescue that 0.3 made keeps the bug.
