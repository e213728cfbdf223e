# A release that fails after its trial is kept

**Open.** **Found by** a model reviewer of the manual, which admitted it.

**How it shows.** A program passes its trial, and then crashes at every start. The node stays down until its owner deletes `programs/`.

**Cause.** Only a trial takes a program back. Nothing counts later crashes, and no program can judge another's answers.

**Not built.** To go back after several crashes is safe only while the earlier program supports the level. It would also take a sound release back for a bad disk or setting.

**Test.** `TestAProgramThatCrashesAtEveryStartAfterItsTrialIsTakenBack` is the expected failure. It shows the one device, and not the rollout that goes on.
