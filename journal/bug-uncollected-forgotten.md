Packages: repair. Release: 0.4. Status: current.

# A laptop that restarts daily never reported that its collection had stopped

**Fixed.** **Found by** a model reviewer. No release had the report.

**How it showed.** In a test of the package, the index failed for twelve days and the host restarted after each. It reported nothing, so `status` and `doctor` would not have named it.

**Cause.** The report takes a week of failed visits in a row, which were counted only in memory.

**Fix.** The counts are kept in `repair/uncollected.v1`, after each whole visit that changes them. So a partition that failed is also asked again at the first visit after a restart.

**Test.** `TestCollectionThatHasLongFailedIsReportedByAHostThatRestartsDaily`.

**Cost.** One small write every three hours while a partition fails. On a full disk the counts last only until a restart.
