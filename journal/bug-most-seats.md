# Homes that hold most of a partition's seats can hide its writes

**Found by** a model reviewer of the roster. **Open: no rule can close it.**

**How it shows.** Three colluding seats of five sign an epoch of their own, and say that the bucket is empty. A gateway believes them.

**Why it stays.** A bucket must take writes while two of five seats sleep. So three colluders can acknowledge a write that no honest host has seen, and then deny it to another gateway. That gateway sees exactly what it would
had the write never been made. Records are signed, so nothing can be forged, but no signature proves that there is no later record.

| Considered | Why not |
|---|---|
| A read also waits for the other seats or the standbys, and takes any later record | It catches the hiding of old writes while an honest holder is awake and in reach. But colluders can end the epoch without those hosts, and then the reader cannot tell a hidden write from one that failed, or whose blocks have been collected. |
| Quorums of four in five | One more colluder does the same, and two lids stop a bucket. |
| A gateway remembers the versions that it has seen | It helps only the device that wrote or read them, and a restore is made on a new one. |

What can be had is there: honest hosts [give no record up](../docs/collusion.md#no-record-is-given-up), so expelling the colluders and a rescue bring earlier writes back, and from 40 homes up it takes four colluders.

**Test.** `TestAMajorityOfSeatsHidesNoWrite` is the expected failure.
