# Nothing was copied from a removed laptop on a slow line

**Found by** a model tester of the network's fixes. From a revoked laptop with an uplink of 0.5 Mbit/s or less, no block of 12 arrived in 240 s. Release 0.3 has the same limit. **Fixed in part.**

**Cause.** A pull had one minute for a whole block, whatever progress it made. By the tester's reading, a removed laptop also sends at only a quarter of its line.

**Fix.** A pull has the five minutes of any other order.

**What is left.** By arithmetic that is still too little under about 0.3 Mbit/s, or when several hosts pull at once. A limit that counts progress would end that, and was not tried.

**Cost.** A removed laptop that stalls holds an order for five minutes, not one.

**Test.** `TestBlocksAreCopiedFromARemovedLaptopOnASlowLine`, which fails without the fix.
