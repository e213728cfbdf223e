Packages: object, index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# Writes that came back after a rescue shut a bucket's guests out

**Found** by a model tester of the operator's tools. A guest got 404 for her own write and 403 for every LIST, and sharing again did not help.

**Cause.** The lost laptops had a policy that drew a key, and records sealed under it. The owner rewrote the policy after the rescue, so only the records came back. Guests hold only the keys that the policy lists.

**Fix.** `keyroute bucket share` on a rescued bucket reads its entries, and adds the keys that they use. Until then a guest gets a 503 that says so, and no 404 or 403.

**Test.** `TestGuestsGetTheKeyOfWritesThatReturnAfterARescue`.

**Cost.** Guests wait for the owner. Sharing a rescued bucket reads all its entries.

**Limits.** The lost change of grants does not come back. From 30 generations after the rescue, a guest's record under a missing key counts as a deletion for other guests, until the owner shares again:
a guest could otherwise stop their listings for good. That is [lost-key-404](bug-lost-key-404.md).

**Rejected.** To add the key unasked would give it to a guest whose grant the lost policy had ended. Keys that follow from each other would let two racing policies draw one key for different guests.
