Packages: upgrade. Release: 0.6. Status: current.

# A device that woke installed a release that had no votes

**Found by** a model tester of upgrades and the roster, on real processes.

**How it showed.** A device waited for a quiet moment to restart, and its lid closed. All votes were withdrawn. On waking it restarted into the release, passed its trial, and kept it.

**Cause.** The last look at the vote used the roster from before the sleep. The trial never looked at the vote.

**Fix.** A node restarts, and calls itself well during a trial, only within five seconds of asking other laptops for their roster. Time asleep counts, from before the question. A release that has lost its votes ends its trial, and that uses up no try.
A laptop that the level has passed may make those calls too, so it needs no exception.

**What would have failed.** `Roster.CaughtUp` is not enough. On a member's device it turns true after one attempt, even if nobody has answered, and it does not wait for the roster to arrive.

**Tests.** `TestNoRestartRestsOnAnOldViewOfTheVote` in `internal/upgrade`, and `TestAWithdrawnReleaseIsNeitherStartedNorKept` in `e2e/upgrades`.

**Cost.** While a node waits to restart, or is on trial, it sends four laptops 2 KB each every five seconds. A child has a new last word for its supervisor. An installed 0.5 does not know it, and counts the withdrawal as a failed trial.

**Not covered.** Two finds followed: [own-laptop-vouches-for-withdrawn-release](bug-own-laptop-vouches-for-withdrawn-release.md) and [trial-killed-while-others-sleep](bug-trial-killed-while-others-sleep.md). What is left is a withdrawal that none of the asked laptops has heard of by the end of the trial.
