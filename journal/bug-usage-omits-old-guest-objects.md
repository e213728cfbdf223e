Packages: object. Release: 0.6. Status: current.

# `usage` showed nobody what a guest had stored under 0.3

**Found** by a model tester of upgrades. After an upgrade, `usage --all` counted none of a guest's 20 objects, for the guest or for the owner.

**Cause.** A guest counts the objects that bear their mark, which 0.3 did not write. The owner counted by who had signed the record.
That also misplaced any object whose tags the other had changed: the owner's vanished from both counts, and the guest's was in both.

**Fix.** The owner goes by the mark too, as `status` and the page do.

**Cost.** A guest's objects of 0.3 are shown as the owner's, although they take the guest's quota.

**Test.** `TestAnObjectIsCountedOnceWhoeverHasLastChangedItsRecord`.
