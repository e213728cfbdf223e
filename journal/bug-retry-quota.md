Packages: s3. Release: 0.4. Status: current.

# Held retries used up the aws cli's allowance, and a restore missed files

**Found** by a model tester of the clients. Five restores with 128 requests each missed 73 of 1,000 files, with "retry quota reached" in their logs.

**Cause.** An AWS SDK allows itself 100 retries at once. The gateway held up to 128, and went on refusing, so later refusals were final.

**Fix.** The gateway counts each program's outstanding retries. From 48, a request that overload refuses is held in the gateway as if it were its own last retry.
That applies to programs that send `amz-sdk-request`, and have been seen to retry.

**Test.** `TestARestoreStaysWithinItsAllowanceOfRetries`. The tester's script restored 1,000 of 1,000 files.

**Cost.** Past 48 refusals in 5 s, an SDK that never retries hears `SlowDown` a second later. One that retries and keeps adding requests may hear it after 30 s.
