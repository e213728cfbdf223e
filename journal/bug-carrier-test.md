Packages: index. Release: 0.4. Status: current.

# A test of parking failed about once in a hundred runs

**Found by** a model fixer of writes, in a run of the index's tests. `TestAnyOneCarrierStartsAParkedPartition` got the night's value where it wanted a refusal. It did so in 1 of 105 runs before the recent changes of seats, and 3 of 197 after.

**Cause.** The test was wrong. It kept asleep only the carriers that had been awake at the parking. In every run two more laptops had records with the same digest, and it woke them. Now and then the partition started, rightly, with the night's value.

**Fix.** It keeps asleep every laptop that has those records. The refusal that it wants, and its waits, are unchanged. So is the product.
