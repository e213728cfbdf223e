Packages: repair. Release: 0.4. Status: current.

# A restart forgot the rot that had been found

**Found by** a model tester of blocks. A laptop found a rotten block while its other holders slept, and restarted. The copy then counted as good, and was not mended.

**Cause.** The damaged blocks were known only in memory.

**Fix.** Each change of them is saved in `repair/damaged.v1`. A start loads them, asks for good copies, and hastens the scrub again.

**Cost.** One small synced file for each find, in the background. A crash in that moment, or a disk too full for the file, still forgets the find until the next read or scrub. So does a restart
forget the count of relapses. Nothing else was tried.

**Test.** `TestRotIsRememberedThroughARestart`, which fails without the fix. The tester's script passes.
