Packages: backup. Release: 0.6. Status: current.

# After a clock was far ahead, older backups were not thinned out

**Found** by a model tester of the fixes: after one backup dated 2035, those of 17, 16 and 15 months ago all stayed.

**Cause.** [The fix for slow clocks](bug-slow-clock-backups-pruned-at-once.md) counts the later backups apart. The older group then gets no new member, so restic never thins it, and the node waited for the wrong date to pass.

**Fix.** [Spells](bug-clock-reset-twice-erases-backup.md) say which backups were made later. One of an earlier spell goes once verified ones that are both made and dated later fill 14 days, 8 weeks and 12 other months.

**Tests.** `TestBackupsFromBeforeAClockWasFarAheadGoInTime` was the expected failure. `TestABackupOfAnEarlierSpellGoesOnlyIfLaterOnesLeaveItNoPlace` has the cases in which one must stay.

**Cost.** The earlier spell's daily and weekly backups stay for a year. The misdated one stays until its date has passed.
