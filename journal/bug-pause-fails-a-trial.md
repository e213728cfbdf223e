Packages: launch. Release: 0.6. Status: current.

# A pause of 33 s failed a good release's trial

**Fixed.** It came with the fix of [hung-release](bug-hung-release.md), and was never released. **Found by** a model tester of the fixes, on real processes.

**Cause.** The supervisor timed its child's silence by a clock that runs on while both processes are paused.

**Fix.** It counts its own looks, one a second, and makes none while it is paused.

**Test.** `TestAPauseOfBothProgramsFailsNoTrial`.

**Cost.** None seen.
