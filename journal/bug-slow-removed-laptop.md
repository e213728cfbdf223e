Packages: repair. Release: 0.4. Status: current.

# Nothing was copied from a removed laptop on a slow line

**Found by** a model tester of the network's fixes. From a revoked laptop with an uplink of 0.5 Mbit/s or less, no block of 12 arrived in 240 s. Release 0.3 has the same limit.

**Cause.** A pull had one minute for a whole block, whatever progress it made. By the tester's reading, a removed laptop also sends at only a quarter of its line.

**Fix.** A pull has five minutes, and a millisecond more for each byte that has arrived. So it never ends while it gets 8 kbit/s.

**What failed.** A flat five minutes was still too little under about 0.3 Mbit/s, or when several hosts pulled at once. A limit on silence alone would let a removed laptop that trickles hold a worker for good.

**Cost.** A removed laptop that stalls holds an order for five minutes, and one that trickles for up to 40. It still sends at only a part of its line.

**Tests.** `TestAPullGoesOnWhileBytesArrive` and `TestBlocksAreCopiedFromARemovedLaptopOnASlowLine`.
