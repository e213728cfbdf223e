Packages: backup. Release: 0.6. Status: current.

# A restore that was run again restored another backup

**Found** by a model tester of the clients. A crash cut `keyroute backup restore latest` short, and it said to run it again. The node made its next backup first. The same command then restored that one, which lacked the folder that was wanted.

**Cause.** `latest` and a day are looked up anew each time.

**Fix.** The command refuses while a restore of the same path to the same place is unfinished, from another backup that the word fits. To go on unasked would be wrong for a restore that was given up long ago.

At first the command looked only beside the folder that it would make now, and knew the earlier backup only by its ID, which changes with each new tag. A model tester of the fixes got past both. Each unfinished restore now has a manifest, with its backup's tree and time, and the word that named it. The node reads those of all folders that the same command may have made.

**Tests.** `TestARestoreThatIsRunAgainTakesNoOtherBackup`, `TestAnUnfinishedRestoreIsFoundThoughAnotherHasTakenItsName`.

**Cost.** A listing of the folder above.
