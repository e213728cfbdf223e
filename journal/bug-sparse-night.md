# A fast bedtime stops buckets for the night

**Found by** a model reviewer of the journal. **Open, and smaller.**

**How it shows.** [At full size](old-against-new-full-size.md), where bedtime took about a minute, most night requests were refused although enough laptops never slept. A simulation shows the same:
48 homes, of which 16 never sleep, all other lids within a minute, and presence 4 s late. 44 of 384 buckets stopped in 16 runs.

**Cause.** A seat is replaced some seconds after its lid closes. Late in such a bedtime, most of an epoch's seats go in that time. The seat that was to propose the change was often among them.

**Fix, in part.** At night in a large cooperative, the seats that never sleep come first, and so propose. Once there are four, the epoch keeps only so many other seats that they stay a majority (`seat/plan.go`).
19 of 384 buckets then stopped. The two rules were not measured apart, and the full size was not run again.

**Left.** Those 19 had seven seats. In those that were traced, at most one never slept. That is [lids-at-once](bug-lids-at-once.md).

**Not built.** To seat the laptops that never sleep ahead of their rank. Stamina is a laptop's own word, so any four colluders could then take every partition that ranks them, by day too.

**Cost.** Four colluders who have seats at night and claim never to sleep get their majority without a lying proposer. [The odds](../docs/collusion.md#what-is-left) already allow for that.

**Tests.** `TestAtNightSeatsThatNeverSleepLeadAndAreLeftAMajority`. `TestANightIsServedThoughBedtimeTakesAMinute` is the expected failure.
