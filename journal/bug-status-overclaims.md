Packages: status. Release: 0.6. Status: current.

# `status` said "Yes" without saying what it had not checked

**Found by** a model reader of [an earlier fix](bug-status-says-safe.md).

**How it showed.** An object of many blocks was "confirmed in three homes" after 16 of them had been looked for, and none read.

**Cause.** The verdict gave the number of objects that it had checked, and nothing else of its method.

**Fix.** It says when it rests on a sample of the objects or of their blocks, and that copies were found but not read.

**Test.** `TestAVerdictSaysWhatWasNotChecked`.

**Cost.** Up to two sentences. Rot is still found only by a read, a challenge or the scrub.
