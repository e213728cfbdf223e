# A laptop that never sleeps could keep deleted data for good

**Fixed.** **Found by** a model developer, by reading, and shown on a virtual clock only.

**Cause.** A host visits eight groups of partitions in turn, three hours apart, so one that never sleeps comes to each at about the same hour every day. Collection needs four homes to answer.
Where fewer stay awake, the groups whose turn fell in the night failed night after night. With nights of twelve hours, four groups of eight kept their garbage. Nothing reported it.

**Fix.** After a visit on which a partition failed, the host waits twice as long, so the hours move. No wait gets shorter, so the grace period holds. A partition that has failed eight visits in a row is reported by `status` and `doctor`.

**Cost.** On such a host deleted data can take some days longer than four to go. The count of failures starts afresh at a restart.

**Tests.** `TestAHostThatNeverSleepsCollectsEveryGroupDespiteTheNights`, `TestCollectionThatHasLongFailedIsReportedUntilItWorks` and `TestCollectionThatHasStoppedIsNamed`.
