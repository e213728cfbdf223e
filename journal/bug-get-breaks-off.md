Packages: object. Release: 0.4. Status: current.

# A GET that could not finish began anyway, if one holder was awake

**Now.** `TestAShortDownloadIsRefusedAtOnceIfTheHolderThatIsAwakeLacksItsEnd` passes. The rest of this entry is from before that.

**Fixed for the ordinary case.** Found by a model tester of the core, on real processes.

**How it showed.** A holder was off for the second half of an upload, and came on only after the laptops with that half had gone off. Each GET sent the first half, hung for 20 s and broke the connection. No byte was wrong.

**Cause.** The check before the first byte took a holder that is awake to have all the blocks of its volume.

**Fix.** A GET of 8 MiB or more also reads one chunk from each of up to eight runs of blocks that have some holder away, the last of them included. It then gets the 503 that says that laptops sleep.

**Test.** `TestADownloadIsRefusedAtOnceIfTheHolderThatIsAwakeLacksItsEnd`.

**Cost.** While a holder is away, such a GET begins one round of small reads later, and takes up to 128 KiB more. That was not measured under load.

**Not covered.** Shorter reads, a gap between two of those runs, and blocks that none of three holders has though all are awake. Those GETs still break off, as when a lid closes during one.
To be sure, every GET would have to ask after every block before its first byte.
`TestAShortDownloadIsRefusedAtOnceIfTheHolderThatIsAwakeLacksItsEnd` was the expected failure.
