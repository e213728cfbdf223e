Packages: index. Release: 0.6. Status: current.

# After a grant had ended, three homes that slept in turn stopped

**Fixed for a laptop that slept, and from level 4 for one that was cut off,** which is [shown the ticket](one-liar.md#a-copied-record-is-vouched-for). [The wait for silent seats](bug-revoked-with-a-seat.md#while-few-answer) caused it. A model tester of that fix showed it on real processes.

**How it showed.** One laptop of three slept while a guest wrote and the sharing ended. It woke after another had gone to sleep, and listings and reads of that file got 503 until that one was back.

**Cause.** The sleeper disowned the guest's record, as it does all that was written in its absence. With the silent seat that could have been a majority, so the copy waited.

**Fix.** Only a seat that has served throughout the epoch gives a reason to wait. A lying seat can so again pass a forgery to a sleeper that wakes while the third seat is away. That needs an altered laptop, and the outage did not.
A laptop that was cut off from the network, and did not sleep, still waits. It sees just what it would if the liar had kept silent for a while.

The refusal used to blame a handover. It now says that laptops may be waiting for those that do not answer, and that `status` names them. `TestARevokedDevicesTrueWriteStopsNoBucketForGood` checks both.

**Test.** `TestASleeperTakesARevokedDevicesTrueWriteFromOneSeat`. `TestASeatThatWasCutOffTakesARevokedDevicesTrueWrite` has the other case.
