Packages: index. Release: 0.4. Status: current.

# The index stayed on removed laptops that held every seat

**Found by** a model tester of membership, and by a model tester of the commands, on real processes.

**How it showed.** Three of seven homes were expelled at night, or three founders revoked their old laptops before the new ones first ran. The seats never moved. The removed
laptops alone acknowledged later writes, and `status` said that there was nothing to repair. Once they were switched off those writes were lost, or the whole bucket.

**Cause.** Only a seat could propose, and a removed laptop may call nobody. For the same reason it could not feed a standby, or bring a parked partition to its wardens.
Gateways counted its answers like any other.

**Fix.**

- A write needs two admitted seats among its majority (`quorum/removed.go`). A seat whose epoch has no admitted majority stores no write, in case the gateway's roster is old.
- Every host asks each removed laptop for such epochs and for its parked records (`moves/stranded.go`). A gateway that meets one prompts them.
- A ranked host proposes without a seat. It first makes its own copy equal to a seat's, so that it revives no forgotten write.
- `status` counts the partitions that have yet to move, in place of "Nothing to repair".

Removed laptops still call nobody. Letting them propose would have been less code, but would give an expelled member's program a way in.

The simulator then got a twist that revokes laptops in a storm (`TestChurn`), and 9 of its 150 seeds stayed stuck. In the four that were read, a removed seat had missed its epoch, and could hold no hearing to learn it.
Such a laptop now takes a proposer's word for a signed chain that gives it a seat.

**Tests.** `internal/index/stranded_test.go`, and three new entries in `TestGuards`. The script with the expelled homes passes. The one with the swapped laptops timed out
with this fix alone, waiting for `status`; see [revoked-midway](bug-revoked-midway.md).

**Cost.** Writes are refused while fewer than two admitted seats answer, and while a stranded epoch waits for two admitted homes (six, from 40 homes). Each removed laptop gets
about one call in 10 s from the whole cooperative, for as long as it is listed. One new call, `index.stranded`.

**Left.** Removed seats cannot check that the next seats hold their records, so a lying proposer can leave writes out of a stranded epoch's successor. The README has that under `one-seat-forgets`. It has no test.
