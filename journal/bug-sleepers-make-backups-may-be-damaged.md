Packages: backup. Release: 0.6. Status: current.

# Sleeping laptops made sound backups seem damaged

**Found by** a model tester of the fixes, with restic 0.16. An examination ran while a pack's holders were off. The node said that there was no complete backup, and advised deleting them all.

**Cause.** restic gave up on its sample after many 503s, and its exit code was taken for a verdict on the repository.

**Fix.** If restic fails while the last try of some request has failed too, the examination counts as unanswered. Only blocks that the laptops are seen to lack then count against the backups.

**Test.** `TestASampleThatLaptopsDoNotAnswerIsNoVerdictOnTheBackups`.

**Cost.** None.
