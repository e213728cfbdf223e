Packages: backup. Release: 0.6. Status: current.

# A clock that was reset twice had the last backup but one erased

**Found** by a model tester of the clients, in two ways. With a flat battery, two starts in a row reset a clock. Or it was reset, ran for five days, and was reset to the same date. The first prune with a right clock then erased a backup that was among the last three. The same tester saw a slow clock's backup go after 11 months.

**Cause.** [The fix for slow clocks](bug-slow-clock-backups-pruned-at-once.md) tagged a backup with the date from which the clock had gone back. That date named its group, and stood for its true age. It did neither if it was wrong itself.

**Fix.** The tag has no date. It counts how often the clock has gone back, and all later backups have it. So backups with the same tags were made in the order of their dates, which is all that restic's rules need. It is given together with the tag `complete`, so a crash cannot part them. No release has written the earlier tag.

**Tests.** `TestTheLastBackupButOneStaysAfterTheClockWasResetTwice` fails without the fix. `TestNoClockMakesAnEarlierBackupDisplaceALaterOne` tries every sequence of six backups on five dates, and replaces two tests of the earlier tag.

**Cost.** One more listing for each complete backup. If a clock goes back before every backup, and so never covers 12 months, none is thinned out.
