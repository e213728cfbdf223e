Packages: block, index. Release: 0.4. Status: open.

# One sick disk holds requests up

**Found by** the project's witness: with one sick disk, the slowest small request took 1.1 to 8.1 s, where one was asked. **Fixed for small requests. For large ones no fix is possible where the other holders share a line.**

**Cause and fix.** Requests waited for the burst of seat changes that the sick host set off, and for three smaller things. [The entry on those waits](volumes-sick-disk-waits.md) has each, with the options that lost.

**What is left.** A sick disk still added 1.3 s to a GET of 5 MB, and 2.1 s to a copy. The slowest requests at full size were never explained.

In one more run of the witness's scenes, with [the index unmapped](bug-index-page-fault.md), the slowest request took 1.0 to 1.3 s with a stalled, dead, read-only or rotten disk, and 1.2 s with none.
In the one large transfer that was traced, the sick host had been the gateway's direct path. A simulation of that, with the other two holders behind one relay, read 8 MB in 1.9 s with sound disks and 3.6 to 4.2 s with one stalled.
With that host known to be asleep it took 3.7 to 3.9 s. So the time is that of the line which is lost with the disk, and no choice of the reader's can win it back.

**Why not.** Ciphertext cannot be compressed, and a stalled disk gives none. So 12 MB must all cross the one line of 20 Mbit/s that is left, which takes 4.8 s, and with sound disks two lines carry them.
In 200 runs the read took 2.7 to 3.1 s with sound disks, 5.4 to 6.2 s with one stalled, and 5.4 to 6.3 s with that laptop known to be asleep. Even a perfect reader would be 1.7 s late.
A second relay would help where there is one; that is a matter of speed, and was not tried. No request fails, which is what is promised.
`TestAStalledDiskAddsUnderASecondToALargeReadThroughARelay` is the expected failure, and `TestAStalledDiskCostsALargeReadLittleMoreThanItsLaptopsLine` holds the product to what can be had.

**Cost.** A partition may have four working seats of five for about half a minute.

**Tests.** `TestASickHostsSeatsMoveAFewAtATime`, `TestARottenSeatAddsUnderASecondToAStreamOfWrites` and `TestADeletionThatASickSeatCutsOffDoesNotWaitForItself`.
