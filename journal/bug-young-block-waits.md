Packages: repair. Release: 0.4. Status: current.

# A third copy came after 95 s

**Found by** the project's witness, in a scene with a sick disk.

**Cause.** A repair that only waited for young blocks to settle counted each offer as a failure, and doubled its pause up to ten minutes.

**Fix.** That pause is bounded, at the cost of a few more plans. [More](volumes-sick-disk-waits.md).

**Test.** `TestAYoungBlockThatIsOfferedOftenIsFetchedOnceItHasSettled`.
