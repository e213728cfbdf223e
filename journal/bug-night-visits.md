Packages: repair. Release: 0.4. Status: current.

# A laptop that never sleeps kept deleted data for weeks

**Fixed.** **Found by** a model tester of the core, on real processes, and at the same time by a model developer's reading. Among three homes, one of which slept at night, the other two still had an emptied bucket's blocks after seven days.

**Cause.** A host visits eight groups of partitions in turn, three hours apart, so one that never sleeps comes to each at about the same hour every day. Collection needs every seat, and four homes or most.
The groups whose turn fell in the night failed night after night. Nothing reported it.

**Fix.** A partition that fails is asked again at each next visit. Garbage that such a visit finds goes on that visit's list, so it is erased a whole grace period later, at the same hour, if the index still calls it garbage.
A partition that has failed for a week is reported by `status` and `doctor`.

**Cost.** Partitions that do not answer are asked eight times as often. The failures are forgotten at a restart.

**Tried first.** Waiting twice as long after a failure moves the hours, but only by three a day, which misses the four days that are promised.

**Tests.** `TestAHostThatNeverSleepsCollectsEveryGroupDespiteTheNights`, `TestAPartitionThatFailsItsTurnStillGetsTheGracePeriod`, `TestCollectionThatHasLongFailedIsReportedUntilItWorks` and `TestCollectionThatHasStoppedIsNamed`.
