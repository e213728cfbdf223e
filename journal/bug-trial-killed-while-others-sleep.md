Packages: roster, launch. Release: 0.6. Status: current.

# A good release failed its trial while all other laptops slept

**Fixed,** if the installed program is 0.6 or later. **Found by** a model tester of the fix for [withdrawn-release-after-sleep](bug-withdrawn-release-after-sleep.md), on real processes. That fix caused it.

**How it showed.** A laptop on trial reached its keeper's device, but no other laptop, for the whole trial. The old program ran again, and one of three tries was used.

**Cause.** A program that cannot learn how the vote stands does not call itself well. From inside, that looks just like a release whose own gossip is broken.

**Fix.** A program on trial also says that it is alive. If it stays alive but not well, the old program returns with the try uncounted, and takes the same checks for as long. The try counts only if it passes them.

**Tests.** `TestAProgramThatIsAliveButNotWellIsOnlyUnproved`, `TestAnUnprovedTryCountsOnlyIfTheOldProgramFaresBetter`.

**Cost.** If the others wake in just those three minutes, the try still counts.

**Rejected.** To pass the trial would keep a release that may have been withdrawn. To wait would never be rid of one whose gossip is broken.

**The tester's script** waits for a verdict while the others sleep, and now times out, as there is none. With them woken after 70 s, the release passed its second trial and was never called failed.
