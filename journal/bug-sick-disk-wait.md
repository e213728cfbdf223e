# One sick disk holds requests up

**Found by** the project's witness: with one sick disk, the slowest small request took 1.1 to 8.1 s, where one was asked. **Fixed for small requests only.**

**Cause and fix.** Requests waited for the burst of seat changes that the sick host set off, and for three smaller things. [The entry on those waits](volumes-sick-disk-waits.md) has each, with the options that lost.

**What is left.** A sick disk still added 1.3 s to a GET of 5 MB, and 2.1 s to a copy. The slowest requests at full size were never explained.

In one more run of the witness's scenes, with [the index unmapped](bug-index-page-fault.md), the slowest request took 1.0 to 1.3 s with a stalled, dead, read-only or rotten disk, and 1.2 s with none.
In the one large transfer that was traced, the sick host had been the gateway's direct path. A simulation of that, with the other two holders behind one relay, read 8 MB in 1.9 s with sound disks and 3.6 to 4.2 s with one stalled.
With that host known to be asleep it took 3.7 to 3.9 s. So the time is that of the line which is lost with the disk, and no choice of the reader's can win it back.
`TestAStalledDiskAddsUnderASecondToALargeReadThroughARelay` is the expected failure.

**Cost.** A partition may have four working seats of five for about half a minute.

**Tests.** `TestASickHostsSeatsMoveAFewAtATime`, `TestARottenSeatAddsUnderASecondToAStreamOfWrites` and `TestADeletionThatASickSeatCutsOffDoesNotWaitForItself`.
