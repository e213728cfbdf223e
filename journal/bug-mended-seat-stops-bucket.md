Packages: index. Release: 0.6. Status: current.

# One laptop's mended index stopped a bucket of three seats

A model tester of the index found it.

**How it showed.** An old index file is copied over that of one running laptop of three. Every write got 503 for 43 to 54 s, until that laptop had copied what it had lost.

**Cause.** A seat that has lost records asks for a change by freezing another. Among three that leaves no majority, and the change then waited for the whole copy.

**Fix.** As in [power-cut-waits-for-laggard](bug-power-cut-waits-for-laggard.md), the change goes on after 2 s with the third as a sleeper. Such a sleeper freezes nobody, as the others know that it needs a change.

**Cost.** Writes still wait for a few seconds, once.

**Test.** `TestTwoSeatsServeWhileTheThirdMendsItsIndex`.
