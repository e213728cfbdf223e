Packages: object, index. Release: 0.4. Status: replaced by [snapshots that only the owner makes](listings-owner-only.md).

# A guest who may write can hide or invent names in listings

**Now.** Its expected failure was removed in 51b1947b (Let only an owner's devices make a bucket's snapshot). The rest of this entry is from before that.

**Fixed** in 0.5, when [guests stopped making snapshots](listings-owner-only.md). This is the account of 0.4, which fixed it for the owner's listings, and for everybody's in buckets of up to 4,096 records. For a stolen device that is not yet revoked no fix exists: it is the owner to everyone.
The manual admitted it. It takes an altered program, and GET is not affected.

**Cause.** Seats cannot sort what they cannot read, so writers sort a bucket's snapshot. Seats check which versions it claims to cover, and not what its sealed pages say.
To know that a page lacks no name, a reader must have opened every record, or believe somebody who has.

**Fix.** A gateway [reads the records](../docs/contributors/listings.md#whom-a-listing-trusts) in place of a snapshot in which a guest had a hand, and then follows their changes. The owner's also makes the snapshot afresh, which mends it for all.
A majority of the seats say how large the bucket is, so the forger cannot claim that. Nor can it stop the check by keeping the turn. Guests leave up to 255 changes to the owner, so that a few photos make nobody read everything.
Such a copy never goes back to a lower version, so a rescue ends it (`TestAListingFromTheRecordsFollowsARescue`).

**Tests.** `TestAGuestWhoMayWriteHidesNoNameInListings` and `TestTheOwnerBelievesNoGuestsSnapshotOfALargeBucket`. `TestAGuestBelievesNoGuestsSnapshotOfALargeBucket` was the expected failure.

**Cost.** In simulation, with four homes on 20 Mbit/s uplinks and 3,000 keys in a guest's snapshot, 400 fresh devices of guests each listed one page at the same instant.
The quickest took 1.1 s, the median 14 s and the slowest 26 s, and none failed. The hosts sent each 660 KB. Later listings fetch only changes.
In a large bucket that guests write to, the owner's first LIST reads every record and keeps them in memory, as when there is no snapshot: [14 s for a million](listings-snapshots.md#figures-as-the-manual-once-gave-them).

**Tried.**

| Attempt | Result |
|---|---|
| Only the owner's devices make snapshots, and the rest read the records one at a time | The same crowd took 38 s on lines with no limit, where it had taken 0.16 s. Nothing bounded that. |
| The fix, giving up when a copy stalls | 44 of the 400 got 503. |

The crowd's time is that of the hosts' uplinks, and grows with the bucket. For the album of 25,000 in the workloads it would be minutes, with no fault and no attacker. Hence the limit, which a guest can pass by storing that many records.
