Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# A short outage at night stopped every bucket until the morning

**Fixed for short outages, quick restarts and laptops that never sleep. The rest is impossible** while a rescue is to end within minutes: see the argument below. Found by a model tester of the index's fixes, on real processes. The fence of [after-rescue](bug-after-rescue.md) caused it.

**How it showed.** Two laptops carried the night, and one lost its network for 25 s. Both were then awake and connected, and every request got 503 until half the homes woke.

**Cause.** Each was the other's only contact, so after 20 s both doubted whether they had missed a rescue.

**Fix.** A host doubts only after 90 s, and a rescue waits 98 s to match. Beyond that, a laptop that never sleeps takes leases by day from the other hosts, who store them. While it holds those of half of the near homes,
even without any one giver, it serves though it is in doubt, and so do the seats that it answers. Any hosts that back a rescue include a giver. The rescue waits until every lease that they list is over, or its holder has heard
of the rescue, and then its 98 s. A lease makes nobody sure, so all service that rests on it ends with it.

A Linux node that is stopped cleanly also notes what it was sure of, and since when (`fence/parting.go`). If it starts again with no reboot, the stop counts as a sleep would. So all of a night's laptops may be upgraded at once.

**Tests.** `TestTheLaptopsThatCarryANightOutlastARestartOfAll`, and `TestARestartHidesNoRescueFromTheSeatsThatItGaveUp` with its guard. `TestLaptopsThatNeverSleepCarryOnAfterALongOutage` gets 503 without leases. `TestARescueOutwaitsALease` has three guards, and `TestARescueWaitsForNoLeaseWhoseHolderHearsOfIt` checks that the wait ends early.
`TestABlipAtNightStopsNothingAfterwards` has laptops with no lease: outages of 25 s and 75 s pass, and one of five minutes is marked as open.

**Cost.** A rescue waits for up to a day, of its hosts' time awake, if a ranked laptop that never slept is silent. Each such laptop makes eight calls a day to every host, and each call is a commit there.

**What stays open, and why.** Two seats that have heard nobody for a time T, and then find each other with all other homes silent, see the same in two worlds. In one the others sleep. In the other both were cut off,
and the rest rescued the partition and went to bed. They may serve only if no rescue can finish within T. So the outage that a night survives is exactly the time for which a rescue of those seats is held up.
Leases for every laptop would hold up every rescue for a day, even where the night's last laptops are merely shut. They are given to those on which the nights rest.

After a reboot T is unknown: a laptop whose clock has no battery starts it again from where it stopped. So seats that have all rebooted cannot tell a minute from a month, and no wait of a rescue covers them.

**Not built.** A crash leaves no such note, which would take a commit every minute. And a restart loses the leases. Both matter only if no other seat has stayed up.
