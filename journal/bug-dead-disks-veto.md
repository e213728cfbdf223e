Packages: index. Release: 0.4. Status: current.

# A seat with a dead disk kept a partition frozen for good

**Fixed.** Found by a seeded search of the index's simulator, with disks that stop taking writes for good: one run in 150. It was not shown on real processes.

**How it showed.** Among nine homes, after a power cut, with one seat's disk full, four seats refused every proposal: "the proposed seats pass over better-ranked
hosts that are ready". A direct test of that state stayed frozen for two simulated hours.

**Cause.** The fifth seat had accepted a choice that the others refuse. After a power cut a quorum is four of five, so each needed that seat, and Paxos had to propose its value again.
Seats give in to such a value once no quorum is free of it, which they find out by a freeze with no ballot. That needs no commit, so the seat with the dead disk answered, and was counted
as free. It could never have promised. A seat that is away does the same harm as the power cut.

**Fix.** A seat whose index cannot be written fails that question too, so it counts as a seat that is switched off would.

**What was rejected.** Leaving out every seat that reports `Ailing`. A laptop whose block disk is sick says so too, and may vote well. With two such seats a liar got a vote for three seats of its choice.

**Tests.** `TestAChangeEndsThoughOnlyADeadDiskIsFreeOfAStaleChoice` fails without the fix, with a power cut and without. With it the seats moved after 22 to 34 s in 200 runs.
`TestSickSeatsThatCanVoteWinALiarNoChoice` fails with the rejected fix. The search's seed does not fix the order of goroutines, and a hundred reruns did not fail again even without the fix.

**Cost.** No quorum or proof changes. Where dead disks leave a liar in every quorum, the seats now give in to its choice after 20 s, as they already did where those laptops are off.
