# A guest who may write can hide or invent names in listings

**Open.** The manual admitted it. It takes an altered program, and GET is not affected.

**Cause.** Seats cannot sort what they cannot read, so writers sort a bucket's snapshot. Seats check which versions it claims to cover, and not what its sealed pages say.

**Tried.** Only the owner's devices made snapshots, and no other was believed. That made the test below pass. But while the owner is away, every device must then read all the records, one device at a time.
In simulation, with 3,000 keys that a guest had written and three homes, fresh devices each listed one page:

| | Devices | Slowest | Bytes for each |
|---|---|---|---|
| Any writer's snapshot | 400 | 0.16 s | 32 KB |
| The owner's alone | 60 | 8.9 s | 390 KB |
| The owner's alone | 400 | 38 s | 399 KB |

Those lines had no limit on their speed. A larger album or crowd would pass the 45 s after which a LIST gets 503, with no fault and no attacker. It was dropped, since that guest can as well delete a name, or store one.

**Why no cheap check exists.** To know that a page lacks no name, a reader must have opened every record, or believe somebody who has. A stolen device that is not yet revoked is the owner to everyone.

**Test.** `TestAGuestWhoMayWriteHidesNoNameInListings` is the expected failure.
