Packages: launch. Release: 0.6. Status: open.

# A release that hung stopped the device for three minutes

**Fixed in part.** **Found by** a model reviewer of the manual, which admitted it.

**Cause.** The supervisor heard only whether a program was well, which depends on other laptops. So it had to wait for the whole trial.

**Fix.** A program also says twice a second that it answers commands. Once it has said so, 30 s of silence end its trial.

A member's device has no store to open, so there the 30 s count from the program's start.

**Tests.** `TestAProgramThatHangsAfterItsStartIsNotWaitedForAllItsTrial`, `TestAMembersDeviceDoesNotWaitAWholeTrialForAProgramToStart` and `TestALaptopHasAWholeTrialToOpenItsStore`.

**Cost.** A laptop that stalls for 30 s fails a good release's trial. So does a member's device that takes as long to start.

**Left.** On a laptop, a program that hangs before its first answer still has three minutes, as a sound one may take long to open a large store. The others stand in for it meanwhile.
A limit taken from the old program's own start was rejected on paper: one cold cache would then fail a sound release. `TestALaptopsProgramThatHangsAsItStartsIsSoonTakenBack` is the expected failure.
