Packages: index. Release: 0.4. Status: current.

# A run that opened its index late did not count as live

**Fixed.** Found by a model tester of the latest fixes, on real processes.

**How it showed.** Among three homes, one laptop was lost. Another's node restarted, with no reboot, while its `index/` was read-only for 3 s. Every bucket then answered 503, and a further restart did not help.

**Cause.** A late opening erased the last run's note, and took no lineage from it. A will was missed likewise, as it was looked for only at the start.

**Fix.** The file is checked against the note in the same way whenever it is first opened (`store/file.go`), and the claim to a will waits for that. Until then the run has stored nothing and shows no lineage.

**Tests.** `TestTwoSeatsOfThreeGoOnAfterOneOpensItsFileLate`. `TestARunThatOpensItsFileLateShowsWhatTheNoteDoes` also shows that a restored file, or one after a reboot, gets no lineage.

**Limit.** Such a run does not take over the last one's certainty that it has missed no rescue, so it asks the other homes, as after a crash.
