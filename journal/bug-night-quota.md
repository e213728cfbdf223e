# At night a member could use only a fifth of their quota

**Found by** a model tester of the core. Among 15 homes, two laptops stayed awake. After 41 MB of an empty quota of 200, every PUT got 503. **Fixed among up to 64 laptops.**

**Cause.** Each host allowed a member only its share of the quota, here 3/15. At night every block goes to the same two.

**Fix.** The [leeway](bug-quota-early.md) of a host grows, while half the homes or more sleep, to its share among those awake. It remembers each sleeper's last answer, and asks again by day about the members who have written at night.

**Cost.** A host that has never asked about a member, or has restarted since, counts the sleepers as holding nothing. A member who is near the quota can then store most of another in that night.

**What is left.** Among more laptops a host cannot ask them all, and keeps to its share and its overdraft of 1% of its disk. And blocks that the awake laptops take as holders stay there, so their disks can reach the point where writes stop before the others' do.
The refusal is then a 503, as the write will pass by day.

**Not tried.** Writing every block of the night to stand-ins would keep those disks free. It triples the copying in the morning, and the blocks would be unreadable the next night.

**Tests.** `TestTheLaptopsThatStayAwakeTakeWhatIsLeftOfAQuota`. `TestAQuotaCanBeFilledAtNightAmongManyLaptops` is the expected failure.
