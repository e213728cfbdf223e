# `status` charges a guest's uploads to the owner, and hosts charge the guest

**Found by** a model tester of the clients, and by one of the operator's tools. **Open, and not yet tried.** A guest filled her quota in another member's album. Her PUTs got 507 while her `status` said 0%.
The owner's said that his quota was full, while his PUTs passed. After `bucket unshare` she could free nothing. Release 0.3 does the same.

**Cause.** Hosts charge a block to its writer's member. `status` adds up the objects in the member's own buckets. By reading, it also counts a copy twice, and leaves out unfinished uploads.

**A way to fix it.** `status` could ask the hosts, who already tell each other what a member takes (`block.usage`).

**Test.** `TestStatusChargesAGuestsUploadsToTheGuest` is the expected failure.
