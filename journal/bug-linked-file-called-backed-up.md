Packages: backup. Release: 0.6. Status: current.

# A link to a file elsewhere passed for a backed-up file

**Found by** a model tester of the members' page.

**How it showed.** The backup was called complete, and showed the link as an ordinary file of 0 bytes.

**Cause.** Only links to folders that were there were reported, and listings knew only folders and files.

**Fix.** A link directly in a chosen folder is reported whenever its target is neither stored nor skipped. That covers files, unplugged disks and caches. Listings call a link a link.

**Tests.** `TestALinkToWhatNoBackupHasIsNamed`.

**Cost.** Such a link keeps backups incomplete until it is skipped, or its target's folder is added.
