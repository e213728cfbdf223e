Packages: object. Release: 0.4. Status: current.

# One wrong clock aborted others' uploads

**Found** by a model tester of the index. A device that was 8 days ahead listed a bucket, and two sweeps later had aborted an upload whose last part was seconds old.

**Cause.** The sweep subtracted the writer's time stamp from its own clock.

**Fix.** An upload expires once one gateway has watched it stay the same for `upload_expiry`, by elapsed time.
For devices that never run so long, it also expires once its records are that many generations old, and two more. The stamps must then agree, so a clock can only put that off.

**Test.** `TestAWrongClockAbortsNoUpload` and `TestUploadsExpireThoughNoGatewayRunsForLong`.

**Cost.** By default an abandoned upload can last two days longer.
