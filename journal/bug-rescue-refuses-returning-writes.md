# After a rescue from older copies, returning overwrites and deletions were refused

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

**Cost.** One more call for each offer, and for each host that a rescue copies from.

## A laptop that left early

**Still open.** A laptop that left the seats over two generations before the rescue cannot vouch for its own last two. `TestTheLastWritesOfASeatThatLeftEarlyComeBackAfterARescueFromOlderCopies` is the expected failure.
To take such a record only if its blocks are still there would tell it from a failed write that has been collected.

An earlier release's rescue has no mark.

**Rejected.** To date the rescue by the survivors' copies, or to take what two homes show, would bring failed writes back with no blocks.
