Packages: repair. Release: 0.4. Status: current.

# A laptop could be judged gone after 46 hours, not 48

**Found by** a model tester of blocks, by reading. One of four sleepers was judged after 599.8 s of a wait of 600.

**Cause.** Monitors counted 26 ticks of two hours from the last beat. The first can come just after that beat, and the laptop can go four hours after it.

**Fix.** They count 27.

**Cost.** A lost laptop's repair begins two hours later.

**Test.** `TestNoVerdictComesBeforeTheWholeWait`.
