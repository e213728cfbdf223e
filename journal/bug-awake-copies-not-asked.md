Packages: block. Release: 0.4. Status: current.

# A read got "every laptop is asleep" while all three copies were awake

**Found** by a model tester of the core. Three homes each added a laptop, whose lid closed before it had copied its share. 4 of 49 objects got 503.

**Cause.** A plan has one laptop for each home. A reader looked beyond it only when a required holder answered that it lacked the block, and sleepers do not answer.
Retiring and removed laptops were missed in the same way, and so were old homes after much growth.

**Fix.** Before a read gives up, it asks up to 24 awake laptops that probably held the volume earlier: all those of the eight best homes, and of each home that
fewer than three homes as old as itself outrank. If the holders seem awake, and so may be swamped, it waits 6 s first.

**Test.** `TestFormerHoldersServeWhileTheNewOnesSleep`. The tester's script read 64 of 64 objects.

**A second fix.** That still missed a home that changes of weight had pushed far down. A retry, or an answer that has begun, now goes on to every awake laptop, 96 at a time (`TestARetryAsksTheLeastLikelyLaptopBeforeAllCopiesAreSaidToSleep`).

**Cost.** Those calls, and a round trip for each wave, for a read that is about to fail.

**What failed.** Asking everybody on a first try. A plain refusal at night then called 30 hosts, where `TestAllAsleepIsPromptAndAsksFew` allows 9.

**A third fix.** A first try can still miss such a home, and so can a retry once the gateway has spent its ration of calls. The roster has no past weights, which would tell whom to ask.
So a read says that every copy sleeps only if it has asked every laptop that is awake. Otherwise it says that no other copy has been found yet, and that a retry looks further.
It says that none has the block only after it has asked them all (`TestAFirstTryDoesNotSayThatAllCopiesSleepWhileOneIsAwake`). That costs no call, except where all of a volume's holders are new by habit and lack the block.
