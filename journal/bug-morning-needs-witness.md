Packages: index. Release: 0.4. Status: current.

# Two live seats of three waited for a witness

**Found by** a model tester of the seats' fixes, on real processes. No release had it.

**How it showed.** Among four homes, the third-last laptop to sleep and one of the last two woke first. Every bucket refused until another woke. Among five homes it refused with three awake.
The same tester showed that a witness which was revoked, or whose disk had failed, could make the loss of one home need a rescue.

**Cause.** A fix of [one-home-stops-all](bug-one-home-stops-all.md) had the last two seats name witnesses in sleeping homes, once the third had been away for 10 s. One of the two could then go on with the sleeper only if most witnesses voted.
So after a power cut, the two and the witnesses could show that this had not happened, and needed no third disk. That was safe, and ended the outage unaided among four and seven homes, unless the loss and the cut came together.

**Fix.** The witnesses are gone. Any such rule must keep a seat and the sleeper from going on by themselves, so an ordinary morning pays for a rare pair of faults. To ask for only one witness would still have left four homes waiting.

**Test.** `TestAnyTwoLiveSeatsOfThreeServe`.

**Cost.** Three seats that lose one and then have a power cut need a rescue, as in 0.3.
