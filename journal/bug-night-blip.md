# A short outage at night stopped every bucket until the morning

**Found by** a model tester of the index's fixes, on real processes. The fence of [after-rescue](bug-after-rescue.md) caused it.

**How it showed.** Two laptops carried the night, and one lost its network for 25 s. Both were then awake and connected, and every request got 503 until half the homes woke.

**Cause.** Each was the other's only contact, so after 20 s both doubted whether they had missed a rescue.

**Fix, in part.** A host doubts only after 90 s, and a rescue waits 98 s to match. A plan without records does not wait for that if another is to follow.

**Test.** `TestABlipAtNightStopsNothingAfterwards`: outages of 25 s and 75 s pass, and one of five minutes is marked as open.

**Why longer outages stay open.** Two seats that have heard nobody for a time T, and then find each other with all other homes silent, see the same in two worlds. In one the others sleep. In the other both were cut off,
and the rest rescued the partition and went to bed. They may serve only if no rescue can finish within T. So the outage that a night survives is exactly the time for which every rescue is held up.
A gateway's word does not help, as it may be in the same home. A longer wait is one constant, `lapse`, but members wait for it with every plan.
