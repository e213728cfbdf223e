Packages: index. Release: 0.6. Status: current.

# The night's test could ask for what no quorum gives

**Found** by a model fixer, who [computed](bug-shrunken-epoch-waits.md) that `TestANightIsServedThoughBedtimeTakesAMinute` would fail in 0.4% of runs or more. That rate has not been measured.

**Cause.** The test drew 20 new orders of lids in each run, and some orders are [lids-at-once](bug-lids-at-once.md).
To confirm that, one logged order was changed so that five sleepers of an epoch of nine went one after another. Presence takes 4 s to tell of the first.

| From the first lid to the fifth | The bucket, in one evening each |
|---|---|
| 3 s, 4.5 s | Stops, with "5 of its 9 laptops are asleep" |
| 5.25 s, 6 s | Serves |

So the seats act as soon as they are told, and the change takes about a second. The product is not at fault.

**Fix.** The 20 orders are those of seeds 0 to 19, the first that were tried. Every bucket must still serve, and the workload and its timing are as before. `-evenings` tries more.
Each order was logged three times. The nearest that an epoch came to the lid that would have stopped it was 7.5 s, and an order's figure moved by at most 0.3 s between runs.

**Cost.** Later runs no longer try new orders. That is how [even-epoch-at-dusk](bug-even-epoch-at-dusk.md) was found, which now has its own test.

**A stricter evening.** The shuffled orders passed with either of two rules taken out of the product: that the night cuts an epoch down to a majority which never sleeps, and that such laptops go on the bench.
So a 21st evening ends with all the sleepers of one bench. It failed 3 of 3 times without either rule. With both it passed 10 of 10, with 18 s to spare.
