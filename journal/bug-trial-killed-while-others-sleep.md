# A good release failed its trial while all other laptops slept

**Found by** a model tester of the fix for [withdrawn-release-after-sleep](bug-withdrawn-release-after-sleep.md), on real processes. That fix caused it.

**How it showed.** A laptop on trial reached its keeper's device, but no other laptop, for the whole trial. The old program ran again, and one of three tries was used. The manual had said that it would wait.

**Cause.** A program that cannot learn how the vote stands does not call itself well.

**What was done.** Only the manual was corrected, and the behaviour stays as a cost of that fix. The other two choices were rejected on paper.
To pass the trial would keep a release that may have been withdrawn. To wait, or to count no try, would never be rid of a release whose own gossip is broken, as that looks the same from inside.

**Test.** None. The tester's script still reports it.

**Cost.** Such a laptop tries again an hour later. A member's device needs `keyroute upgrade install` again.
