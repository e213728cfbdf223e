Packages: repair, index. Release: 0.6. Status: current.

# Collection took a lost or late objection for consent

**Found by** a model reviewer, and shown on real processes by a model tester of erasure.

**How it showed.** After a cut, some writes were on one laptop alone, and `rescue read` served them. That laptop stayed on, but lost 60% of its packets. Within 13 generations the holders had erased copies of every such write, and in the worst run all three.
Those writes had not been acknowledged. Acknowledged ones rest on the same objection after a seat has lied, or several disks have gone back.

**Cause.** A holder asked each ranked host once, for 2.5 s, and passed over sleepers. If four homes answered and none objected, the upload was garbage. The question whether a stuck index has been filed had the same flaw.

**Fix.** A poll now says who has answered. The holder adds the answers up over its visits, and deletes once every host has answered in two rounds, one after the other. One round would miss a record that passes between hosts during it.
A silent host is waited for during 30 generations. A host that cannot write abstains, by the error that 0.5 already sends, so no level is needed. It now still objects for what it has set aside.
A retiring laptop no longer leaves with the last copy of an upload while some host is silent about it.

**What was rejected.** Failing unless all seats answer mends the run above, but not the same loss with a sleeper or a standby. Demanding all answers at one visit never collects among laptops that sleep at different hours.
Excusing a laptop on a verdict that it is gone would cut the 30 days to two.

**Tests.** `TestALateOrLostObjectionIsNoConsent`, and those of `internal/repair/consent_test.go`. `TestHolderReturnsAfterCollection` had demanded a collection while a host slept, and now demands it only after the wait.

**Cost.** While a ranked laptop is away and not revoked, disk comes back up to 30 days later, counted in the holder's time awake. Partitions with waiting garbage are polled up to eight times a day, where it was once.
Other hosts take such garbage from a retiring laptop that has its last copy. At first they did not, and a model tester of this fix found that `retire` then never ended.
Holders that still run 0.5 keep the old rule for their own copies.

**Not covered.** A host that cannot write cannot tell a stale record in its copy from one that only it has, and abstains for both.
