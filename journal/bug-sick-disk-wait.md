# One sick disk holds requests up

**Found by** the project's witness: with one sick disk, the slowest small request took 1.1 to 8.1 s, where one was asked. **Fixed for small requests only.**

**Cause and fix.** Requests waited for the burst of seat changes that the sick host set off, and for three smaller things. [The entry on those waits](volumes-sick-disk-waits.md) has each, with the options that lost.

**What is left.** A sick disk still added 1.3 s to a GET of 5 MB, and 2.1 s to a copy. The slowest requests at full size were never explained.

**Cost.** A partition may have four working seats of five for about half a minute.

**Tests.** `TestASickHostsSeatsMoveAFewAtATime`, `TestARottenSeatAddsUnderASecondToAStreamOfWrites` and `TestADeletionThatASickSeatCutsOffDoesNotWaitForItself`.
