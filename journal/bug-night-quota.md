Packages: block. Release: 0.4. Status: current.

# At night a member could use only a fifth of their quota

**Now.** `TestDeletingAtNightFreesTheQuotaOnLaptopsThatSleep` passes. The rest of this entry is from before that.

**Fixed for a quota that is free when the lids close.** Two limits remain, of which one has no fix and the other was not attempted.
**Found by** a model tester of the core. Among 15 homes, two laptops stayed awake. After 41 MB of an empty quota of 200, every PUT got 503.

**Cause.** Each host allowed a member only its share of the quota, here 3/15. At night every block goes to the same two.

**Fix.** The [leeway](bug-quota-early.md) of a host grows, while half the homes or more sleep, to its share among those awake.

The first version counted a sleeper as it had last answered, and so as empty for a member that the host had never asked about. It also stopped at 64 laptops, as it asked them all.
Hosts now report a member's growth to each other while they are awake, and save the reports. Among more laptops only those that have reported are asked.

| In quotas, on a virtual clock | Without reports | With |
|---|---|---|
| A first night, after 0.8 by day; also after a restart | 1.03 more | under 0.45 more |
| A day, after a night that filled the quota | 0.64 more | under 0.5 more |

**Cost.** A new call, `block.report`, and the file `repair/holdings.v1`. A host counts a member's live bytes at each report, and to notice deletions spends up to 2% of its time counting again; among over 64 laptops, one member every ten minutes.
Among over 64 laptops, evenly spread data is never reported, so a member can reach twice the quota there.

**What the reports broke at first.** Hosts looked for deletions every ten minutes, and only for members with over half a quota. A model tester of the fix deleted 90% of a quota a minute before the lids closed, and could then store only 48%. With the present rule that script stores all its 85%.

**What is left.**

- A write needs room in two homes that are awake. Once their disks reach the point where writes stop, nothing can take it until others wake. Writing the night's blocks to stand-ins would free those disks for the next night, but make them unreadable then.
- A sleeper cannot learn of a deletion, and only it knows which uploads it has. So its share stays charged until it wakes. Reports by upload would mend that, at the price of every host keeping every other's list.

**Tests.** `TestTheLaptopsThatStayAwakeTakeWhatIsLeftOfAQuota`, `TestAQuotaCanBeFilledAtNightAmongManyLaptops`, `TestAFirstNightTakesOnlyWhatIsLeftOfAQuota` and `TestAQuotaThatWasFilledAtNightIsNotFilledAgainByDay`.
`TestDeletingAtNightFreesTheQuotaOnLaptopsThatSleep` was the expected failure.
