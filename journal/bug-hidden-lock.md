Packages: object. Release: 0.6. Status: current.

# A stolen device hides a locked version

**Fixed for a write that races with the lock, and from level 4 [for an altered seat](one-liar.md#a-copied-record-is-vouched-for)** where the seats are enough. The manual admitted both. A model reviewer of the design saw that the race needs a rule of its own, as the thief's ticket is valid.

**Cause.** A thief reserves a stamp above the locked record's, before any seat holds that. No promise in the ticket shows the lock.
The tombstone then either arrives first, and the lock is acknowledged although it has lost, or goes later to a seat that has missed the lock, from which the others copy it.

**Fix.** A seat stores a locked record as before. But it acknowledges the record only if it is current there, and every higher stamp that the seat has promised came with that lock.
Any ticket shares a seat with the majority that acknowledged, so it is either lower or shows the lock. The gateway that owes the client an answer writes the record again until it has such a majority.
It is not enough that it finds the record filed, or that the head no longer lists the change, as a thief can arrange both.

To refuse after *any* higher promise was not built. Gateways that file the same version would outbid each other with no end, as none of their records would be stored.

**Tests.** `TestAThiefCannotHideALockedVersion` has three orders of the race, and each fails without the fix. A fourth has an altered seat.
Two older tests had a thief overtake every attempt, and expected the lock's client to get success. It now gets 503, and the rest of those tests stands.

**Cost.** No further round without a rival, and one more signature check on a seat for each version's record.
In `TestRacingPutsWithLocksAllSucceed`, six gateways make 48 locked PUTs of one key. That took 1.5 s of virtual time before (one run), and 2.1 to 3.5 s now (three runs).

**What remains.** Below level 4, seats do not [check what they copy](checking-copies.md). Seats or a gateway of 0.5 do not apply the rule.
By reading, a thief who learns the locked record's stamp from the first seat that has it can still get a ticket for that very stamp from the others, before they store it.
