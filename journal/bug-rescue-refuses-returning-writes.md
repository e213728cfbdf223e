Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# After a rescue from older copies, returning overwrites and deletions were refused

**Now.** Its expected failure was removed in 602618a6 (Delete rescue, with its fence, leases and hand-ins). The rest of this entry is from before that.

**Fixed** if a seat that was on until the end returns, and **open** in one case below. Found by a model tester of the core, on real processes.

**How it showed.** Four of seven laptops were off for three generations. They came back just long enough to hear the last epoch from its last seat, but not to copy its records. The members rescued, and the three seats returned.
All 20 new names came back, and none of 300 overwrites and 20 deletions.

**Cause.** A returning record could replace another only if it was of the last two generations before the rescue. An older one was taken for a failed write, whose blocks may be gone, since the survivors would otherwise have it.
That holds only if their records are as recent as their epoch.

**Fix.** A rescue that has no seat's copy to start from is marked as *stale*, by a bit of its generation. It also takes an older record if the sender's copy was a seat's, or matched one, two generations after the record was written.
A failed write has left the seats by then, or has taken effect. A date that a host has only guessed, as after an upgrade, shows nothing. A given-up seat brings its date up to its last epoch before it follows the rescue.

**Test.** `TestOldWritesComeBackAfterARescueFromOlderCopies`, in which another laptop returns with a failed write that must stay out. It has a guard for each side.
The tester's script then got all 340 back. No test needs the step that brings a given-up seat's date up, since simulated timers run during a sleep.

**Cost.** One bit of the generation, which leaves 65,535 after a rescue, and one more call for each offer to a stale partition. There, one altered host that has kept a failed write can claim a date for it, and so replace that object by one with no blocks.

A model tester of the fix showed two more cases on real processes. In each, only one lost laptop returned, and 300 overwrites and 20 deletions stayed lost until another did.

## A laptop that once held a failed write

**Cause.** What a laptop set aside had one date, that of the first records there. If it got a seat before it had handed in, its acknowledged writes joined an old failed one, and took its date. To renew the date would bring the failed write back.

**Fix.** Each record is judged as it is set aside, by the date that its copy has then. Those that the seats are shown to have had go on a shelf of their own, which needs no date for that.

**Test.** `TestALaptopThatOnceHeldAFailedWriteBringsItsWritesBack` failed with `changed is "old"`. It has a guard for each side.
On real processes none of 50 changes came back before, and all did after, without the failed write.

**Cost.** One more call for each offer, and for each host that a rescue copies from.

## A laptop that left early

**Cause.** A laptop that left the seats over two generations before the rescue could not vouch for its own last two.

**Fix, in part.** Records that most seats of an unfrozen epoch hold have taken effect. So once a seat's or standby's copy has rested for 5 to 10 s, it asks the seats, and stores the digest if most have it.
If that is still the copy's when the host follows a rescue, every record there counts as shown. A removed laptop follows no rescue, and compares when it is asked.

**Tests.** `TestTheWritesOfASeatThatLeftEarlyComeBackAfterARescueFromOlderCopies` and `TestAFailedWriteOfASeatThatLeftEarlyStaysOut` have three guards. `TestAnAgreementDoesNotOutlastAnAbandonedRescue` covers a seal that must lapse.
On real processes, with a laptop that left 30 s after 50 changes, none came back before, and all did after. No test needs the rule that a frozen seat's digest does not count.

**Cost.** After each burst of writes to a partition, each of its seats and standbys asks a majority of the seats, and makes one commit for all partitions that came to rest together. Steady writes cause none of that.

**Then still open.** A digest covers all or nothing. So a laptop that left within about 10 s of a write to the partition, or with a failed one, or under an earlier release, still cannot vouch for its last two generations.
`TestTheLastWritesOfASeatThatLeftEarlyComeBackAfterARescueFromOlderCopies` was the expected failure. For the very last write no record can help: the laptop holds the same whether or not the other seats got it.
The write may be to any bucket of the partition. Two more things void the digest; both were read in the code, and not run:

- It counts tombstones. A laptop that hears of a later generation before the rescue, and drops one that has expired, no longer has the agreed records.
- A seat of the rescue copies from the others before it follows the rescue and seals its digest. It [now compares the digest first](bug-rescue-seat-keeps-failed-write.md), and keeps what that shows in place.
  But if it has copied anything, and must then start again or set records aside for a later seat, only its date is left.

A seat of the rescue that compares its copy only after another has taken the rescue is held to the same proof as a laptop that returns.

These were worked through, and not built:

- To take a record if its blocks are still there. Hosts cannot tell, since an upload's size and volumes are sealed. That some block is left shows nothing, as the survivors were off while the others collected theirs.
  It would take a gateway, with the bucket's keys, between the offer and the seat.
- To show that nothing was collected, since too few homes were on to agree. That needs each host's stored word, counted under the roster of that time, which revoking the lost laptops has changed. An emptied disk would give a false one.
- To mark each record until it is confirmed. That would leave only the last seconds' writes in doubt, but adds to every write's commit.

An earlier release's rescue has no mark.

**Rejected.** To date the rescue by the survivors' copies, or to take what two homes show, would bring failed writes back with no blocks.
