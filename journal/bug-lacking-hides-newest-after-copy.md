Packages: object. Release: 0.6. Status: current.

# After one `rescue lacking --copy`, a newer version was hidden

**Found** by a model tester of backups and restores.

**How it showed.** Lost laptops returned one by one. Version 2 was copied back, and version 3 then did not count as lacking. `let-go` gave it up.

**Cause.** The copy had new blocks and the date of the copying, so it passed for the member's later write.

**Fix.** A copy is marked as the rescue's, as a restore's writes are, and keeps its date. Its source is looked up among the found records, whose stamps decide.
A client's own copy of an earlier version is recognised by its digest.

**Cost.** Copies no longer get new dates. `history` shows them as a restore's.

**Test.** `TestANewerVersionIsLackingThoughAnOlderHasBeenCopiedBack`.

**Not done.** A client's copy is not recognised if it has other parts than its source, or is empty. It then counts as a later write.
