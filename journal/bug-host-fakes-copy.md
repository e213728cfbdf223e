# A laptop that never stored its blocks counted as a copy

**Found by** a model reader of the manual, which listed it as a limit.

**How it showed.** A host answered every comparison with "I have nothing, and I have room". A day later its blocks were still in two homes.

**Cause.** A host that lacks blocks counts, as it is about to fetch them. Only a host that claimed to have them was challenged.

**Fix.** A routine comparison challenges a host that differs on one live block, older than `repair_wait`. If it fails, it is urged to fetch that block, and challenged again. If it fails again, it is passed over for that volume. It is not judged gone.

**Test.** `TestAHostThatNeverStoresItsBlocksStopsCounting`.

**Cost.** For each routine comparison that differs: a question to the index, a block's read, and at most one block sent out of turn. A host whose line takes over a minute for that block causes a needless copy of the volume.

**What was rejected.** A time limit on lacking blocks. An honest newcomer, or a host that follows a change of habit, takes days.

**Limit.** As with every challenge, a host that fetches just the blocks that it is asked about passes.
