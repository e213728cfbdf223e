Packages: repair. Release: 0.4. Status: current.

# A laptop that napped during a repair shunned its healthy sources

**Found by** a model tester of the network's fixes. The fix of [silent-host](bug-silent-host.md) caused it, and no release had it.

**How it showed.** A laptop that was fetching lost copies was paused for 305 s. After waking it fetched nothing for the 150 s watched.

**Cause.** Its orders' deadlines ran out in its own pause. It blamed every source, and gave none an order for 25 minutes.

**Fix.** A source is blamed only by the call's own account of a stall, which leaves a pause out. It is then passed over only while another source, not so blamed, has the blocks.

**Test.** `TestRepairGoesOnWhenEverySourceHasStalled`.

**Cost.** A host that alone lists some blocks, and never sends them, takes five minutes of a worker for each order.
