Packages: index. Release: 0.6. Status: replaced by [endorsements](one-liar.md).

# Checking a copied record as a write is checked

**Built once, and taken back.** [A later design](one-liar.md#a-copied-record-is-vouched-for) does without a proof for old records.
 Its code and its testers' scripts were not kept, so what follows is from the builders' account, and has not been repeated.

**Problem.** A seat checks a write's ticket, time, parent and lock. It checks none of them when it copies the record from another seat.
That gap is behind [`revoked-with-a-seat`](bug-revoked-with-a-seat.md), `forged-history` and [`hidden-lock`](bug-hidden-lock.md).

**The attempt.** Each seat kept a record's ticket beside it, and every copy was checked against that. Two model testers broke it with ordinary faults:

| What they found | What a next attempt needs |
|---|---|
| Records that were kept across epochs had no proof. | A proof for every record that an honest host can hold, however old. |
| An honest writer signs two bodies under one stamp. | A proof that admits both. |
| With a lifted lock and one old disk, it dropped acknowledged writes. | A failed check must wait, and never leave the record out. |
| A seat that was restored from a month-old backup could not catch up. | A way in for a host that knows none of the epochs between. |

The old bugs need an altered laptop, and the new ones did not. So it was taken back, and smaller rules close parts of the gap.
