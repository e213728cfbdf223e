Packages: admit. Release: 0.4. Status: current.

# Two large PUTs shut every other upload of over 1 MiB out of the gateway

**Found** by a model tester of the fixes to writes. It came with the fix of [wide-backup](bug-wide-backup.md). Beside rclone's four videos, a document of 2 MB took 217 s.

**Cause.** A home's line invites two requests at a time, and each kept its place for its whole body.

**Fix.** While every place is held by a body of over 32 MiB, the first shorter one is invited too.
That alone left a third long one waiting for the first to end, so one more of any length is invited every 10 s, while the line stores 200 KiB a second for each.

**Tests.** `TestLongBodiesDoNotShutShortOnesOut`, `TestMoreLongBodiesAreInvitedOnlyWhileAllKeepMoving`.

**Cost.** The long bodies share the line with more. Under about 5 Mbit/s a third long one still waits its turn, as does a thirteenth at 20.

**Rejected.** Counting a place only for a body's first 8 MiB: all would be invited in the end, and each would stand still for longer than its client bears.
