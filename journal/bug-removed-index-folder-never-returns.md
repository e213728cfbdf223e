Packages: index. Release: 0.6. Status: current.

# A running laptop whose `index/` was removed stayed out of service

**Found by** a model tester of the core, on real processes.

**How it showed.** The laptop gave up its seats, and `status` said that its disk did not work, until a restart. Nothing was lost.

**Cause.** Mending wrote the new file into a folder that only a start made.

**Fix.** Mending makes it too.

**Test.** `TestARunningStoreOutlivesItsFolder`.

**Cost.** None.
