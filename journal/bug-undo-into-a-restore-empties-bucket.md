Packages: object. Release: 0.6. Status: current.

# An undo to a time during a restore removed what that wrote later

**Found** by a model tester of the operator's tools, on real processes.

**How it showed.** A restore waited for laptops, and was finished later. An undo to a time between the two runs removed every object of the second, and exited with 0.

**Cause.** An undo was refused only for a time before the bucket's entry in the catalog, which a restore writes first. Objects are dated by when the restore wrote each.

**Fix.** Just before it opens a bucket, the restore writes that entry again, under its own name. An undo is refused for any earlier time.
To go by the policy that opened the bucket was tried first, but seats keep no history of policies.

**Cost.** One more write for each restored bucket. A bucket that 0.5 restored has no such entry, and a device of 0.5 does not look for it.

**Test.** `TestNoUndoGoesBackIntoARestore`.
