# Two large PUTs shut every other upload of over 1 MiB out of the gateway

**Found** by a model tester of the fixes to writes. It came with the fix of [wide-backup](bug-wide-backup.md). Beside rclone's four videos, a document of 2 MB took 217 s.

**Cause.** A home's line invites two requests at a time, and each kept its place for its whole body.

**Fix.** While every place is held by a body of over 32 MiB, the first shorter one is invited too.

**Test.** `TestLongBodiesDoNotShutShortOnesOut`.

**Cost.** The long bodies share the line with one more. A third long one still waits its turn.
