# A revoked device overwrites or deletes, with one altered seat

**Open.** The manual admitted it, and a model reviewer of the roster showed it in simulation: one seat of five made a forged deletion last.

**Cause.** A revoked device keeps the key that signs records. It gets no ticket, but write-backs, catching up and seat changes take a seat's word for any record whose signature holds.

**Tried.** A seat took a write-back by a member with a revoked device only if a second seat held the same bytes. That made the test below pass, and failed in two ways in simulation, so it was dropped:

| Case | Result |
|---|---|
| The altered seat stores the forgery, and the others catch up with it | The forgery still took effect. |
| An honest write of that member is acknowledged by three seats of five, and two of them sleep | Reads got 503. The same rule in a seat change would have to wait for them, or lose the write. |

**Not done.** On one seat of a quorum, an acknowledged write and a forgery look the same unless the record carries its ticket. [That design](dating-records.md) needs a new format, and leaves
every object from before it open, unless seat changes also learn to refuse what the voters lack. It was not built.

**Test.** `TestOneSeatPassesOnNoRecordOfARevokedDevice` is the expected failure.
