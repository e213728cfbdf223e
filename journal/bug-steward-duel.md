# Many stewards kept each other from moving a partition off revoked laptops

**Tried, and open.** Found by a model fixer of the seats, in the simulator. It has not been seen on real processes.

**How it shows.** All of a partition's three seats are revoked within two seconds, in the middle of a change, and one of them keeps restarting. In 4 of 100 runs of one seed, the seats had settled only 65 to 75 s
after the last fault, where 60 s are promised. All 100 settled unaided, and none gave a wrong answer.

**Cause, from the traces.** The accepted value names revoked laptops, so the seats refuse it until they have been frozen for 20 s, which a restart begins again. Meanwhile the stewards use up the 24 free promises.
From then on a seat gives one promise in 3 s (`moves/stall.go`), and some fifteen stewards keep asking. Most rounds end with too few promises, probably because the seats give theirs to different stewards.

**Tried.** A steward whose change has stalled waited 23 s between attempts, as a seat does once it has given 24 promises. 5 of 100 runs still failed, so that was not kept.

**Not tried.** To let only the best-ranked steward that answers go on, or to store how long an epoch has been frozen.

**Test.** `TestStewardsSettleWithinAMinute` is the expected failure.
