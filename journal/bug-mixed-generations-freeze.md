Packages: index. Release: 0.4. Status: current.

# A crash as a short generation ended froze a partition whose third seat had a long one

**Now.** `TestABucketServesIfAHostDiesAsAShortGenerationEnds` passes. The rest of this entry is from before that.

**Then open.** Found by a model tester of the latest fixes, on real processes. It is what [the fix for mixed generations](bug-mixed-generations.md) leaves, and no regression.

**How it showed.** Among three homes, two laptops had a `generation` of 1 s, and the third a day. One of the two was killed while generations were ending. One to three of 100 buckets answered 503 for the 75 s that were watched,
and served 3 s after its return. No answer was wrong. That took 2 of 5 kills. With 40 buckets and 2 s it was 0 of 6, and with 1 s on all laptops 0 of 10. With 48 minutes on the third, the buckets returned unaided after about 35 s.

**Cause.** The survivor has accepted the proposal of a new generation, so it must be proposed again. That now needs the third seat's vote.
`hurried`, in `internal/index/moves/vet.go`, refuses it for a 96th of that seat's own setting, counted from its last vote for a generation. A long freeze relaxes other checks of a proposal, but not this one.

**What was tried.** With `hurried` skipped once the epoch has been frozen for 20 s, the test passed 10 runs of 10. That was not landed, and nothing else was run on it.
The check keeps a lying proposer from expiring the uploads in progress, and such a proposer can freeze an epoch. No time was left to weigh that against an outage which ends by itself, and takes settings that the docs advise against.

**Test.** `TestABucketServesIfAHostDiesAsAShortGenerationEnds` was the expected failure. It failed 10 runs of 10.
