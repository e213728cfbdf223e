Packages: object. Release: 0.6. Status: current.

# `rescue lacking` missed a write that was dated before the deletion that it followed

**Found** by a model tester of the operator's tools.

**How it showed.** A multipart upload began before its key was deleted, and ended afterwards, on laptops that were then lost. When they returned nothing was lacking, and `let-go` gave the object up. A slow clock did the same.

**Cause.** The restored tombstone and the found object were ordered by their writers' dates.

**Fix.** What a restore has written is [looked up among the found records](bug-lacking-hides-newest-after-copy.md), tombstones too.

**Cost.** None of its own.

**Test.** `TestAWriteIsLackingThoughItsDateIsBeforeTheDeletionThatItFollowed`.
