Packages: backup. Release: 0.6. Status: current.

# Backups of a clock that was behind were erased as soon as it was right

**Found by** a model tester of the clients. A device with 14 monthly backups had its clock in 2018 for two days. The first prune after that erased both days' backups, which were among the last three.

**Cause.** [An earlier fix](bug-pruning-trusts-tags-and-dates.md) counted apart only the backups with the later dates, and only while the clock was behind them.

**Fix.** Each time that the clock goes back, a new [spell](bug-clock-reset-twice-erases-backup.md) begins, and restic thins backups out only within one.

**Tests.** `TestBackupsFromAClockThatWasBehindAreKeptOnceItIsRight`, `TestBackupsFromAClockThatWasBehindGoAYearAfterTheyWereMade`.

**Cost.** The backups from before that take quota for a year.

**What failed.** At first such a backup was tagged with the latest date of all. A model tester of the fixes showed that, beside a backup dated far ahead, those of a right clock and of a slow one then had one tag.
Next it had the date from which the clock went back. Other testers showed that a second slow spell then got a wrong date, and was erased by it.
