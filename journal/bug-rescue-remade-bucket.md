# An object whose metadata was changed after a rescue vanished when the lost laptops returned

**Found by** a model tester of the seats' fixes, on real processes.

**How it showed.** A bucket was emptied, deleted and made again on two laptops that a rescue gave up. Its old life was back, and one of its objects was copied onto itself. When the laptops returned, that object was gone. Later PUTs stayed.

**Cause.** The new life's policy came back with its floor, and a copy onto itself [keeps its old version](bug-rescue-then-copy.md) just after a rescue.

**Fix, in part.** A seat refuses such a policy if its floor would void a record that was written since the rescue. The bucket keeps its old life, and the new life's objects come back into that.

**Test.** `TestAChangeOfMetadataAfterARescueOutlastsALostDeletionOfItsBucket`. Its shared bucket is marked as open.

**Cost.** The new life's grants and settings may have to be made again. A seat reads through the bucket when such a policy is offered.

**Still open.** A bucket whose old life was shared takes the policy regardless, or its former guests could read the new life's objects. And a seat that the copy has not yet reached can take the policy, which then spreads.
Refusing every such policy would close that, but leave the bucket out of ListBuckets until its next write, as the catalog names each life. Either way the object is one that its owner had deleted.
