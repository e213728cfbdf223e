Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# Given-up seats that could not serve kept hosts from taking a second rescue

**Fixed**, if the roster has a note of the first. Found by a model tester of the core, on real processes.

**How it showed.** Of five homes, two were lost and the rest rescued. Two of those then died, and the first two came back. Buckets answered 503, and hosts refused every plan, as they did not find the partition stuck.

**Cause.** The returned seats could not believe a rescue with one holder. They served nothing, but were a quorum of their old epoch, and that counted as able to carry on.

**Fix.** A seat that doubts an epoch which the roster has left behind does not count towards that quorum. Seats that are sure still do, so a forged note gets no serving partition rescued.

**Tests.** `TestGivenUpSeatsDoNotStandInTheWayOfASecondRescue` met the refusal without the fix. `TestAForgedNoteNeitherStopsAwakeSeatsNorHasThemRescued` has a guard.

**Cost.** One more call to each such seat, for each partition of a plan.
