Packages: index. Release: 0.4. Status: open.

# Homes that hold most of a partition's seats can hide its writes

**Impossible** to fix for a device that has not seen the write, and **fixed** for one that has. Found by a model reviewer of the roster.

**How it shows.** Three colluding seats of five sign an epoch of their own, and say that the bucket is empty. A gateway believes them.

**Why no rule closes it.** Let Q be any set of seats that can acknowledge a write while the rest sleep, and let Q collude. In one world Q acknowledges a write and drops it, and the writer is switched off. In the other nobody writes.
No honest host differs between the two, and Q can act alike in both. So a second device gets the same answers, and must either miss the write or refuse in the world where all is well.
Signatures do not help, as none proves that there is no later record. Larger quorums only change the size of Q.

**Fix, for the device that knows.** A gateway keeps the version of each of the last 16,384 names that it wrote or read. If a majority names a lower one, it asks every seat, and waits for one that has its version or a later. It writes that back, or gives 503.
Honest seats can lack such a record only after a rescue, below a signed floor, when a tombstone has expired, or when the owner has left, and the gateway allows for each.

**Tests.** `TestAMajorityOfSeatsHidesNoWriteFromADeviceThatHasSeenIt` has a guard. `TestAMajorityOfSeatsHidesNoWrite` uses a new device, and is the expected failure.

**Cost.** About 4 MB on a gateway. Where a write is truly lost, as to [several old disks](bug-several-old-disks.md), that device gets 503 for the name until it is written again or the node restarts.

**Not covered.** Listings, a device that has restarted, and colluders who make 25 generations pass. Honest hosts [give no record up](../docs/contributors/index.md#records-that-the-seats-lack), so expelling the colluders and a rescue bring earlier writes back.

**Rejected.** A read could also wait for the standbys. But colluders can end the epoch without them, and the reader then cannot tell a hidden write from one that failed, or whose blocks have been collected.
