# Backups of a clock that was behind were erased as soon as it was right

**Found by** a model tester of the clients. A device with 14 monthly backups had its clock in 2018 for two days. The first prune after that erased both days' backups, which were among the last three.

**Cause.** [An earlier fix](bug-pruning-trusts-tags-and-dates.md) counted apart only the backups with the later dates, and only while the clock was behind them.

**Fix.** A complete backup that is dated before an existing one is tagged with the latest such date, so restic thins it out only among its like. It goes once verified backups cover 12 months after that date.

**Tests.** `TestBackupsFromAClockThatWasBehindAreKeptOnceItIsRight`, `TestBackupsFromAClockThatWasBehindGoAYearAfterTheyWereMade`.

**Cost.** Such backups take quota for a year. After a clock was far ahead, the backups from before that are no longer thinned out until its date has passed.

**What failed.** At first the tag had the latest date of all. A model tester of the fixes showed that, beside a backup dated far ahead, those of a right clock and of a slow one then had one tag. It now has the date from which the clock went back: `TestASlowClocksBackupsAreCountedApartBesideOneThatIsFarAhead`.
Another tester showed that a second spell then got the first one's date, and was erased with it. It now takes the latest that fits: `TestASecondSpellOfASlowClockIsCountedFromItsOwnStart`.
