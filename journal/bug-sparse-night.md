Packages: index. Release: 0.4. Status: current.

# A fast bedtime stops buckets for the night

**Now.** `TestANightIsServedThoughBedtimeTakesAMinute` passes. The rest of this entry is from before that.

**Ended by [the bench](index-bench.md). The rest of this entry is from before it.**

**Tried, and smaller. What is left is [lids-at-once](bug-lids-at-once.md)**, which no rule closes unless those who never sleep are given the seats by day. Found by a model reviewer of the journal.

**How it shows.** [At full size](old-against-new-full-size.md), where bedtime took about a minute, most night requests were refused although enough laptops never slept. A simulation shows the same:
48 homes, of which 16 never sleep, all other lids within a minute, and presence 4 s late. 44 of 384 buckets stopped in 16 runs.

**Cause.** A seat is replaced some seconds after its lid closes. Late in such a bedtime, most of an epoch's seats go in that time. The seat that was to propose the change was often among them.

**Fix, in part.** At night in a large cooperative, the seats that never sleep come first, and so propose. Once there are four, the epoch keeps only so many other seats that they stay a majority (`seat/plan.go`).
19 of 384 buckets then stopped. The two rules were not measured apart, and the full size was not run again.

**Left.** Those 19 had seven seats. In those that were traced, at most one never slept. Of 168 more, 7 stopped, six of them before their epochs had grown for the night.
In those six, four lids of seven had closed within 7 to 13 s, of which presence took 4 s to tell of the first. The seventh had grown to 13 seats, and lost five within 3 s.

Nothing marks the first lids of such a bedtime as more than a day's comings and goes. So an epoch is safe from every order of lids only if seats that never sleep are its majority all day.

**Not built.** To let a seat that never sleeps propose first by day too, which might save some of those six. Or to seat the laptops that never sleep ahead of their rank. Any colluder can stay awake, so any four could then take every partition that ranks them, by day too.

**Cost.** Four colluders who have seats at night and claim never to sleep get their majority without a lying proposer. [The odds](../docs/contributors/collusion.md#what-is-left) already allow for that.

**Tests.** `TestAtNightSeatsThatNeverSleepLeadAndAreLeftAMajority`. `TestANightIsServedThoughBedtimeTakesAMinute` was the expected failure.
