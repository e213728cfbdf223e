Packages: backup. Release: 0.6. Status: current.

# Backups whose blocks were lost stayed listed as complete

**Found by** a model tester of the fixes. A pack lost its blocks on all three laptops. `keyroute backup` named it, but also named a "last complete backup", whose restore never ended.

**Cause.** The examination stops at a file that it cannot read, before it finds the backups that need that file.

**Fix.** If an examination fails while the laptops lack a file, or by restic's own verdict, the device has no last complete backup. It stores the empty file `doubted` in the repository, which the member's other devices see too. The next examination that passes removes it. Laptops that merely sleep change nothing.

**What failed.** At first each backup was tagged. A model tester of the fixes showed that the new IDs keep an interrupted restore from going on.

**Not taken.** To delete the lost file, which would show just which backups need it. A laptop that once held its blocks may still return.

**Test.** `TestAnEarlierBackupWhoseBlocksAreLostIsNotListedAsComplete`.

**Cost.** Backups that do not need the file are listed as "may be damaged" too, until it is back or deleted. A device of 0.5 ignores that file.
