Packages: repair. Release: 0.6. Status: current.

# The scrub never read spare copies

**Found by** a model tester of the blocks, on real processes.

**How it showed.** With a bit flipped in each of 24 spare copies, all were still rotten after six periods of the scrub. No wrong byte was served.

**Cause.** The scrub read only the store of required copies.

**Fix.** The same loop also runs over the store of spare copies and parity, with a cursor of its own.

**Test.** `TestTheScrubFindsADamagedSpare`.

**Cost.** A host reads its spare copies once in a period, and lists them 64 times.
