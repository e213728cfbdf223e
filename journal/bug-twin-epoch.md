Packages: index. Release: 0.4. Status: current.

# A laptop that held another epoch with the same number never rejoined

**Fixed.** Found by a model tester of the operator's tools, beside [rewritten-backup](bug-rewritten-backup.md). It takes [several old disks](bug-several-old-disks.md) that are not seen.

**How it showed.** Three of four laptops were restored, and began an epoch 2 of their own while the fourth slept. The fourth had an earlier epoch 2, and objects that the others lacked.
Once it woke, both sides kept their epochs, and those objects stayed missing.

**Cause.** A host follows only a higher number. Seats passed a rival's number only if most of that rival's seats held it.

**Fix.** They also do if any host holds a rival with exactly their number. It then follows them, and hands in the names that they lack. Its overwrites still need a second home.
A rival with a higher number needs nothing: the restored laptops believe it, count as empty disks, and the partition waits for a rescue.

**Test.** `TestASeatThatWasLeftOnAnotherBranchHandsItsRecordsIn`. On real processes the object was still missing after four minutes, and is now back within 15 s.

**Cost.** A ranked liar that can sign such an epoch can cause a change of seats every 20 s, as a few together already could.
