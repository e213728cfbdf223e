# A restore that was run again restored another backup

**Found** by a model tester of the clients. A crash cut `keyroute backup restore latest` short, and it said to run it again. The node made its next backup first. The same command then restored that one, which lacked the folder that was wanted.

**Cause.** `latest` and a day are looked up anew each time.

**Fix.** The command refuses while a restore of the same path to the same place is unfinished, from another backup that the word fits. It names both IDs. To go on unasked would be wrong for a restore that was given up long ago.

**Test.** `TestARestoreThatIsRunAgainTakesNoOtherBackup` has the rule. The tester's case was run again on real processes, with the ID that the refusal gave.

**Cost.** None.

**What is left** is `repeated-restore-takes-newer-backup`, which a model tester of the fixes showed. The command looks only beside the folder that it would make now, and knows the earlier backup only by its ID, which changes with each new tag. `TestARestoreThatIsRunAgainKnowsABackupWithANewID` is the expected failure.
