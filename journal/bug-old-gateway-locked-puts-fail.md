# Gateways of 0.5 got 503 for racing locked writes

**Fixed.** [The fix for hidden locks](bug-hidden-lock.md) caused it. A model tester of that fix showed it on real processes.

**Cause.** Upgraded seats told every writer that a locked record was outbid. A gateway of 0.5 does not write it again, and failed its client.

**Fix.** A writer now says in its request that it wants to be told. Locks that a gateway of 0.5 sets are as they were in 0.5.

**Test.** `TestSeatsCallALockOutbidOnlyToAWriterThatAsks`.
