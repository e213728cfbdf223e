# An object whose metadata was changed after a rescue vanished when the lost laptops returned

**Found by** a model tester of the seats' fixes, on real processes.

**How it showed.** A bucket was emptied, deleted and made again on two laptops that a rescue gave up. Its old life was back, and one of its objects was copied onto itself. When the laptops returned, that object was gone. Later PUTs stayed.

**Cause.** The new life's policy came back with its floor, and a copy onto itself [keeps its old version](bug-rescue-then-copy.md) just after a rescue.

**Not changed.** The owner had deleted that object, and the deletion was acknowledged. Returning laptops are meant to bring such deletions back, and a change of metadata is meant to lose to them.
Refusing the policy would keep the old life's grants over the new life's objects, so a former guest could read those.
