Packages: object. Release: 0.7. Status: current.

# Guests of an owner who goes

**Problem.** A model tester filled a guest's quota in another member's bucket, and had that owner leave. The guest's reads and deletes got 403, and uploads to her own bucket 507. `usage` said "You use 0 B", and `notices` that nothing needed her. That would have lasted 52 weeks.
With the owner merely off for good, one guest's new keys stopped every guest's writes, and nothing said why.

**Reading.** Seats let guests read for 13 weeks from the settlement of the removal. They take no writes, as nobody is left to undo one.

**Paying.** A holder asks the seats which of a member's uploads are named, and charges those. The seats now leave out the uploads in a shared bucket whose owner has gone, unless [another bucket names them too](page-second-party.md). The holder counts them with garbage. These ways were weighed, and only the last was built.

| Way | Against it |
|---|---|
| Let guests delete their own uploads | They would have to destroy files to be rid of the charge, and a readmitted owner would find them gone. |
| Count them as kept objects | A full quota of them would take the guest's room for undo, for a year. |
| A table from each upload to its bucket | A migration of every index, for a rare case |
| The seat reads such a bucket once, and remembers its uploads | 16 bytes of memory for each, and one walk after each start |

Garbage is free only up to three fifths of the room that others leave. So members who leave and invent each other cannot fill the disks in this way.

**Telling.** A guest's daily look lists their buckets, which already shows each one's owner and policy. The need `absent-owner` comes from that. It is a notice, and trouble in the last four weeks.

**Unknown is a value.** The last all-clear of a kind of need used to stand when a later look failed. Each finding is now unknown, good or bad. A failed look makes it unknown, keeps any need that was found before, and is repeated after two hours.

**Result.** On real processes, 75 s after the owner left, the guest read her files, was told of the 13 weeks, and stored five of five uploads in her own bucket.

**Cost.** Spare copies and parity go by the same question, so such a bucket loses those, and keeps its three copies. While it is asked, a seat reads its partition's policies every 15 s.
A guest cannot take the bucket off their list while they can read it. Seats of 0.6 still refuse the reads, and charge.

**Tests.** `TestAGuestReadsButNeitherWritesNorPaysOnceTheOwnerHasGone`, `TestGuestsReadForThirteenWeeksFromTheSettlement`, `TestAGuestIsToldWhatBecameOfAnOwner`, `TestALookThatFailsEndsAnAllClearButNoNeed`.
