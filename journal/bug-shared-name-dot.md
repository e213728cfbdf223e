Packages: object. Release: 0.4. Status: current.

# A guest got a bucket name that rclone and restic refuse

**Fixed.** **Found by** a model tester of the clients.

**How it showed.** A shared bucket whose 47th character is a dot was accepted under a name with `.-shared-`. `rclone copy` got `InvalidBucketName`, and restic refused the name.

**Cause.** A long name is cut there to make room for the suffix.

**Fix.** A dot at the cut is dropped. A guest whose list already has the old name keeps it, since a move between two names of one bucket would delete its objects.

**Test.** `TestALongNameIsNotCutAfterADot`. The tester's script passes.

**Cost.** One more read when such a name is accepted. A guest with the old name gets the new one only if the owner ends the grant, the guest deletes the name, and the bucket is shared again.
