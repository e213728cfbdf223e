Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# A seat of a rescue from older copies kept its failed writes

**Now.** Its expected failure was removed in 602618a6 (Delete rescue, with its fence, leases and hand-ins). The rest of this entry is from before that.

**Fixed** if a later copy is left, and **open** if none is. Found by a model tester of the rescue's fixes, on real processes.

**How it showed.** PUTs over 24 objects failed, and left their records on one seat, which went off. Their blocks were collected. Then all seats were lost, and that laptop was on for the rescue.
Its records replaced the acknowledged ones, and with every laptop back the objects answered 503. If it was switched on after the rescue, all read as before.

**Cause.** A seat of a rescue tested its own old records only against a seat of the last epoch. With none, they stayed in place, and the next epoch took them as a seat's.

**Fix.** In such a rescue each seat asks the hosts for their dates, and compares its copy with the latest that is complete. A copy that matched the seats' two generations after a write would have it, had it been acknowledged.
So the seat sets a record aside if that copy has an earlier version, unless its own date or digest shows the record. It also copies from the latest first, since it takes the first record that comes for a name it lacks.

**A second loss.** The tester read that a seat gathers before its digest is sealed. A seat that came late compared its copy with that of one which had already taken the rescue, and set aside writes that its digest showed. They never came back.
It now compares the digest before it gathers, and keeps those.

**Tests.** `TestARescuesSeatGivesUpAFailedWriteThatALaterCopyLacks` failed with `a is "forgotten"`, and `TestARescuesLateSeatKeepsTheWritesThatItsDigestShows` with `a is "old"`.
`TestARescuesSeatKeepsItsLastWritesIfNoCopyIsLater` holds the other side. Each has a guard. No test needs the order of copying.

**Cost.** In a rescue with no seat's copy, one more call from each seat to each host, and one more comparison of copies for a seat that is not the latest.
One altered host can claim a date there, and so undo an old write that only one home has and cannot show.

**Then still open.** If no other copy is dated two generations after the write, the laptop holds just what it would had the write been acknowledged. It keeps the record, whose blocks the lost seats may have collected.
A copy does not count if its date was guessed after an upgrade, or was taken within 30 generations of an earlier rescue that had no whole copy. `TestARescuesSeatGivesUpAFailedWriteIfNoCopyIsLater` was the expected failure.

**Rejected.** To ask the same proof of a rescue's seat as of a [laptop that returns](bug-rescue-refuses-returning-writes.md). A laptop that left a busy partition has none for its last two generations.
If its copy is the latest, every overwrite and deletion of that time would be undone, in favour of versions whose blocks are gone. That takes no failed write, so it would be the commoner loss.
