Packages: index. Release: 0.6. Status: current.

# Seats ignored `clock_offset`

**Found** by a model tester of versions and undo.

**How it showed.** All system clocks were an hour fast, and corrected by the setting. `doctor` called them good, but `history` showed each write an hour late.
An undo to a moment after a PUT removed the object, and exited with 0. Locks and lifecycle rules ran by the wrong clock too.

**Cause.** The node gave its corrected clock to the gateway, but neither to its seats nor to its client of the index. `undo --to "3 days ago"` also counted from the system's clock.

**Fix.** All three take the corrected clock, and so does a rescue when it judges a found lock.

**Cost.** None. Writes that were dated wrongly keep their dates, which `history` shows.

**Test.** `TestWritesAreDatedByTheCorrectedClock`, on real processes.
