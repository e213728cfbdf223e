Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# A partition that was rescued under 0.1 never gave space back

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** After such a rescue and an upgrade, deleted blocks were still there 75 generations later.

**Cause.** Nothing says when such a rescue was, so its salvage never ended.

**Fix.** It ends with the partition's own 30th generation. Until then the rescue is certain to be recent.

**Test.** `TestSalvageEndsAfterARescueOfTheFirstRelease`.

**Cost.** In an older partition, laptops that such a rescue gave up bring nothing back. 0.1 did not promise that they would.
