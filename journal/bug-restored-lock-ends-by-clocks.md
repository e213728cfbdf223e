Packages: object. Release: 0.6. Status: current.

# A restored lock ended by the clocks alone

**Fixed.** Found by a model tester of the operator's tools, on real processes.

**How it showed.** A version with a compliance lock of 30 days was restored. All clocks then jumped 31 days, and the version could be deleted.

**Cause.** A lock also names an uptime of its partition. The restore copied the old partition's, which the successor had passed from its start.

**Fix.** The restore times each lock anew, from one reading of the successor's uptime. A second run keeps an earlier run's uptime if that is the later, as the seats would refuse any other.
Locks that 0.5 has restored stay as they are until their retention is set again.

**Test.** `TestARestoredLockLastsThoughEveryClockIsFast`.
