Packages: object. Release: 0.6. Status: current.

# `rescue lacking --copy` brought back a version that was deleted since the restore

**Found** by `TestARescueGivesWhatClientsSawBeforeTheLoss`, in 3 of about 200 seeds.

**How it showed.** A restored version was deleted by id, or replaced under suspension. On another device, or after `rescue forget`, it counted as lacking.

**Cause.** A version that is deleted while it is current leaves no tombstone. Only the restoring device's notes knew that the bucket had had it.

**Fix.** The key's earlier heads are searched too. Like tombstones, they last 30 days.

**Cost.** One more round for such a version.

**Test.** `TestAVersionThatWasDeletedSinceTheRestoreIsLackingOnNoDevice`.
