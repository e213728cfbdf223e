# A release that hung stopped the device for three minutes

**Fixed in part.** **Found by** a model reviewer of the manual, which admitted it.

**Cause.** The supervisor heard only whether a program was well, which depends on other laptops. So it had to wait for the whole trial.

**Fix.** A program also says twice a second that it answers commands. Once it has said so, 30 s of silence end its trial.

**Test.** `TestAProgramThatHangsAfterItsStartIsNotWaitedForAllItsTrial`.

**Cost.** A laptop that stalls for 30 s fails a good release's trial.

**Left.** A program that hangs before its first answer still has three minutes, as a sound one may take long to open a large store.
