Packages: index. Release: 0.6. Status: current.

# A seat that had frozen itself waited for turns that nobody would take

**Found** by a model fixer, in 1 of 29 runs of `TestNights`. The seats took 56 s to agree, where 60 s are allowed.

**Cause.** A seat can freeze itself, as for a bar whose writer has stopped. The others then know of no reason for a change. It still left each seat ahead of it 3 s to propose, which is 36 s for the last of 13, and served nothing meanwhile.

**Fix.** Such a seat waits at most 5 s, and 0.6 s for each seat ahead.

**Cost.** If all seats freeze themselves and the first is slow, the late ones ask it sooner whether it is at work.

**Test.** `TestTheLastSeatSoonEndsAnEpochThatItAloneHasFrozen` failed 5 runs of 5 without the fix, and none of 20 with it.
