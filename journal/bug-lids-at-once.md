Packages: index. Release: 0.4. Status: open.

# Lids that close together stop a bucket

**Impossible to close**, by the argument below. Found by a model reviewer of the journal.

**How it shows.** If 30% of lids close at one instant, about 13% of partitions refuse until enough of their seats wake. Nothing is lost.

**Why it stays.** Take any rule that lets a write be acknowledged while some seats are silent, as it must if one lid is to stop nothing. Let the seats that can do so be cut off from the rest, and take a write.
To the rest, that looks exactly as if their lids had closed. If the rest go on, they answer without that write. So of any two sides one must wait, and lids that close at one instant can always be the side that need not.
Leases do not help, as the side that is cut off renews its own. A laptop that announces its sleep is another matter, and hands its seats over.

What is left is the odds, by arithmetic, for 30% of lids:

| Seats | 5 | 7 | 13 | 21 |
|---|---|---|---|---|
| Partitions that stop | 16% | 13% | 6% | 3% |

Every write goes to every seat, so halving the share nearly doubles the cost of writing. Large cooperatives pay that [at night](index-seven-seats.md), when lids close fastest.

**The hand-over** fails under NetworkManager unless root installs `scripts/networkmanager-pre-down`, as the network is gone before the node hears of the sleep. That was not changed.

**Test.** `TestABucketAnswersThoughMostOfItsSeatsSleepAtOnce` is the expected failure.
