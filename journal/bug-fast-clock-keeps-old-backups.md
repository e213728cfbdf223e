# After a clock was far ahead, older backups are not thinned out

**Open.** Found by a model tester of the fixes: after one backup dated 2035, those of 17, 16 and 15 months ago all stayed.

**Cause.** [The fix for slow clocks](bug-slow-clock-backups-pruned-at-once.md) counts every backup apart that is dated before an existing one. The older group then gets no new member, so restic never thins it.
That fix stays, as this bug only takes quota, and the one before it erased backups. No further fix was tried.

**Test.** `TestBackupsFromBeforeAClockWasFarAheadGoInTime` is expected to fail.
