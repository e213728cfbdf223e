Packages: object. Release: 0.6. Status: current.

# Each change of seats made locks end later

A model tester found it, with generations of 20 s.

**How it showed.** With no fault, a lock ended more than two seconds after its date.

**Cause.** An epoch names the time in service in whole seconds, as it was when its change began. A new generation starts from zero. So each change dropped its own length, and a fraction of a second.

**Fix.** A host counts on from its own figure, by up to 3 s beyond the epoch's. The proposer reads its figure after the freeze, and a wide epoch no longer waits 8 s to end a generation.

**Cost.** A generation can be up to 3 s short, if the one before it was long by as much.

**What is left.** A generation that is put off still drops the extra time, which is part of [`long-lock`](../docs/known-issues.md#long-lock). To carry more would cut the next generation short, and expire uploads under way.
To count it apart needs a field in the signed epoch, which devices of 0.5 could not read. A proposer that has just taken its seat can also be a second or so behind the others.

**Test.** `TestALockEndsOnTimeThoughTheSeatsChangeOften`, which also shows that the lock does not end early.
