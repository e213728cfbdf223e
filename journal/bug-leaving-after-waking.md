Packages: index. Release: 0.4. Status: current.

# A laptop that woke declined seats for a minute

**Found by** a model reviewer of the index, by reading.

**Cause.** A host that hands its seats over declines others for a minute, so that its lid can close. On Linux that clock stands still in a sleep, so nearly all of the minute came after the waking.

**Fix.** Waking ends it.

**Test.** `TestAHostThatWakesTakesSeatsAgain`.
