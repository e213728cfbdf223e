# After a rescue from older copies, returning overwrites and deletions were refused

**Fixed.** Found by a model tester of the core, on real processes.

**How it showed.** Four of seven laptops were off for three generations. They came back just long enough to hear the last epoch from its last seat, but not to copy its records. The members rescued, and the three seats returned.
All 20 new names came back, and none of 300 overwrites and 20 deletions.

**Cause.** A returning record could replace another only if it was of the last two generations before the rescue. An older one was taken for a failed write, whose blocks may be gone, since the survivors would otherwise have it.
That holds only if their records are as recent as their epoch.

**Fix.** A rescue that has no seat's copy to start from is marked as *stale*, by a bit of its generation. It also takes an older record if the sender's copy was a seat's, or matched one, two generations after the record was written.
A failed write has left the seats by then, or has taken effect. A date that a host has only guessed, as after an upgrade, shows nothing. A given-up seat brings its date up to its last epoch before it follows the rescue.

**Test.** `TestOldWritesComeBackAfterARescueFromOlderCopies`, in which another laptop returns with a failed write that must stay out. It has a guard for each side.
The tester's script then got all 340 back. No test needs the step that brings a given-up seat's date up, since simulated timers run during a sleep.

**Cost.** One bit of the generation, which leaves 65,535 after a rescue, and one more call for each offer to a stale partition. There, one altered host that has kept a failed write can claim a date for it, and so replace that object by one with no blocks.

**Limits.** A laptop that left the seats over two generations before the rescue cannot vouch for its own last two. Records that it sets aside get the date of any that it had set aside earlier. An earlier release's rescue has no mark.

**Rejected.** To date the rescue by the survivors' copies, or to take what two homes show, would bring failed writes back with no blocks.
