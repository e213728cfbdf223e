Packages: object. Release: 0.6. Status: current.

# Racing holds and tags of one locked version got 503

**Fixed.** [The fix for hidden locks](bug-hidden-lock.md) caused it. A model tester of that fix showed it on real processes.

**Cause.** Every change of a locked version wrote its record again until the seats acknowledged it. That swap failed if the record had changed since an earlier read, and all rivals tried again at once.

**Fix.** Tags and the lifting of a hold add no lock, and so secure none. The swap takes whatever record is current when its turn comes, and attempts are a random pause apart.

**Figures.** Six clients on three gateways changed one version for 60 s. Before, 5 of 1,479 requests failed, and the slowest took 21 s (one run). With the pause and without the new swap, holds still failed.
With all of it, none of about 1,270 failed in each of two runs, and the slowest took 5 s.

**Test.** `TestRacingHoldsAndTagsOfOneVersionAllSucceed` has the same load, but passed before the fix too. `TestTagsOfALockedVersionAreWrittenOnce` fails without it.
