Packages: e2e. Release: 0.4. Status: current.

# The test of an expelled member's space raced its own set-up

**Found by** CI, and traced by a model reviewer of CI: `TestAnExpelledMembersSpaceReturns` failed 1 run of 6.

**Cause.** The test's. Its PUT of 5 MB could outlast generations of one second and be refused. The retry stored it again, and the refused copy outlived the test's wait.

**Fix.** The data is stored under the default timers, with no retry. The laptops then restart with the short ones. Every limit is as it was, and the amount held is checked before and after.

**What failed.** The first version restarted the laptops on new ports, and timed out. They now keep their ports.

**Cost.** Three restarts. [CI's repeats](ci-repeats.md) has the counts.
