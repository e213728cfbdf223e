# Two running seats that find rot under writes stop the bucket

**Open.** A model tester of the fix for [two-rotten-bits](bug-two-rotten-bits.md) found it.

**How it shows.** Among four homes, two seats mend their index while a client writes. The bucket gave 503 for the 125 s that it was watched. Restarting either node ended that, and nothing was lost.

**Cause,** by reading. A mended seat counts again after a restart, or once it has exactly its old digest. One write that it had missed spoils that digest for good.

**Test.** `TestRunningSeatsNeverCountAgain` is the expected failure. Its control passed for the tester, and failed in its set-up in both reruns.
