Packages: index. Release: 0.4. Status: current.

# Buckets parked for the night, though enough homes never slept

**Found by** a model tester of the core, on real processes.

**How it showed.** Three of 15 laptops were held awake, and four others that also counted as never sleeping were off. Every bucket parked.

**Cause.** A [rule against laptops that were left on just once](index-two-false-trails.md) believed none of them once more were asleep than seated. It did not tell those from laptops with `--stay-awake`.

**Fix.** A host reports one of three grades (`seat.Stamina`). One that is held awake, or has been awake for 68 hours, is always believed, and casts no doubt on others when it is away.

**Test.** `TestLaptopsThatSleepAfterAllDoNotOutvoteThoseHeldAwake`.

**Cost.** If such laptops go to sleep after all, the morning waits for them. For its first three nights after a start, a laptop without `--stay-awake` can still be outvoted. A field of reports and checks changed its type.
