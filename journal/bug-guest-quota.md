Packages: status. Release: 0.4. Status: current.

# `status` charged a guest's uploads to the owner, and hosts charged the guest

**Found by** a model tester of the clients, and by one of the operator's tools. A guest filled her quota in another member's album. Her PUTs got 507 while her `status` said 0%.
The owner's said that his quota was full, while his PUTs passed. Release 0.3 does the same.

**Cause.** Hosts charge a block to its writer's member. `status` added up the objects in the member's own buckets.

**Fix.** A guest's object names the guest in its summary, and `status` counts what the member has uploaded to any bucket. It also asks the laptops what the member takes.
If that is half as much again, or the member can no longer list a shared bucket, it gives their figure and says where the rest may be.

**Test.** `TestStatusChargesAGuestsUploadsToTheGuest`, before and after the sharing ends.

**Cost.** Ten bytes in a guest's record. `status` makes one more call to each laptop, or two.

**Limits.** An owner is still charged in `status` for what guests uploaded before the upgrade, and twice for a copy inside a bucket. The laptops' figure leaves out those that sleep.
A former guest still cannot free her quota herself.

**Rejected.** To use the laptops' figure alone: it is too low before third copies are made, and too high while blocks move.
