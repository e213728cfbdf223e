Packages: index. Release: 0.4. Status: current.

# Many stewards kept each other from moving a partition off revoked laptops

**Fixed.** Found by a model fixer of the seats, in the simulator. It was never seen on real processes.

**How it showed.** All of a partition's three seats were revoked within two seconds, in the middle of a change, and one of them kept restarting. In 4 of 100 runs of one seed, the seats had settled only 65 to 75 s
after the last fault, where 60 s are promised. All settled unaided, and none gave a wrong answer.

**Cause.** The accepted value named revoked laptops, so the seats refused it until they had been frozen for 20 s. Meanwhile the stewards used up the 24 free promises.
From then on a seat gives one promise in 3 s (`moves/stall.go`). Some fifteen stewards kept asking, so each seat gave its next promise to whoever came first after its own 3 s.
Once those times had drifted apart, nobody got all three, and nothing brought them together again.

**Fix.** A seat's answer to the probe says whether it would promise now. A proposer freezes only if a quorum would. So a seat that is free stays free until the others are, and their times then begin together.
A seat that lies about it gains nothing, as it could refuse the promise anyway.

**Tests.** `TestManyStewardsDoNotShareTheSeatsOut` failed in 6 of 24 runs before. `TestStewardsSettleWithinAMinute` runs the seed as often as `-stewards` says.
The seed now settled in 400 of 400 runs, the slowest in 41 s.

**What failed.** A steward whose change had stalled waited 23 s between attempts. 5 of 100 runs still failed, as fifteen stewards then still ask more often than a seat promises.

**Cost.** One more field in a report. Two stewards that probe at the same moment can still spoil each other's round, which costs 3 s.
