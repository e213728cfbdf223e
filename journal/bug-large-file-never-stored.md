Packages: files, object. Release: 0.6. Status: current.

# The page could store no new file of over 1 GiB

**Found** by a model tester of the page's files. A film of 1,025 MiB was sent for its first gigabyte, and then the connection was reset. The node's log had a panic that `net/http` had recovered from.
Only an upload that replaced a file got through. Nothing that was stored was harmed.

**Cause.** The page stores a new file under the condition that its name is free, and sends a large one in parts. A conditional write reserves no stamp in advance. The part took the condition for its own, and then used the stamp that it did not have.
The only test of parts replaced a file.

**Fix.** A part always reserves its stamp, as `Store.If` says. The condition is tested when the upload is completed. Moving the condition in the page alone would have left the trap for the next caller.

A panic in a node's log now fails the end-to-end test in which it happens, even if the node survives it.

**Cost.** None.

**Tests.** `TestANewFileIsStoredInPartsUnlessItsNameIsTakenMeanwhile` and `TestAPanicThatAServerSurvivesIsFoundInItsLog`.
