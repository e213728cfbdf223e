Packages: index. Release: 0.6. Status: replaced by [level 3 as the oldest that runs](refusing-old-programs.md).

# Gateways of 0.5 got 503 for racing locked writes

**What remained ended in 0.7,** which does not run beside 0.5. Writers still say that they want to be told, as seats of 0.6 need that.

**Fixed for PUTs. Open, as `old-gateway-holds-fail`, for holds and tags of one version.** [The fix for hidden locks](bug-hidden-lock.md) caused it. A model tester of that fix showed it on real processes.

**Cause.** Upgraded seats told every writer that a locked record was outbid. A gateway of 0.5 does not write it again, and failed its client.

**Fix.** A writer now says in its request that it wants to be told. Locks that a gateway of 0.5 sets are as they were in 0.5.

**Test.** `TestSeatsCallALockOutbidOnlyToAWriterThatAsks`.

**What remains.** A gateway of 0.6 and two of 0.5 raced on one version's hold and tags. The latter got 503 for 10 of 51 requests in two runs, and for none of 94 in one run before the fix for hidden locks.
By reading, the swap that secures a hold bars their filing, which 0.5 does not try again.
`TestOldGatewayHoldsFail` is the expected failure, on real processes. It got its first 503 within 3 s, and none in 60 s with all three devices at 0.5.
