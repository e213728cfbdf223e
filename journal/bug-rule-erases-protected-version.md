Packages: object. Release: 0.6. Status: current.

# A lifecycle rule erased a version that it had to keep

**Found by** a model reviewer, with a unit test. It was not shown on real processes.

**How it showed.** A rule kept one old version. The owner deleted that one during a pass, and the rule then erased the next, which it should now have kept. Likewise it erased a version whose tag had just been taken off.

**Cause.** The pass decided from a listing and from earlier reads, and `Prune` checked only the newest version.

**Fix.** `Prune` takes the grounds of the decision, and checks them within the edit of the key's head. As many newer versions as the rule keeps must still exist, and so must the version that dates each erased one. The rule is applied again to the very version that goes.

**What was rejected.** Comparing the key's whole list of versions. Old versions go 32 at a time, so the work would grow with the square of their number.

**Tests.** `TestARuleSparesAVersionThatBecomesOneOfTheNewestDuringAPass` and `TestARuleSparesAnOldVersionThatLosesItsTagDuringAPass`.

**Cost.** One more read for each erased version, and in each batch one for each version that the rule keeps. A key that has changed waits for the next pass.
