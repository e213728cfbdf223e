# A device refuses S3 connections while it upgrades

**Open.** No fix has been built.

**Found** in [the trials of upgrades](upgrades-tested.md), where some requests needed their third try. Clients report a refused connection, so nothing is lost in silence.

**Cause.** The old program closes its listener as it stops, and the new one opens its own.

**Considered.** The supervisor could own the listener, and pass it to each program. Three things must be solved with that.

- A program that hangs before it serves would leave clients to time out, which [the aws cli does not report](bug-silent-timeout.md). That is worse than a refusal, and the supervisor cannot see whether its child accepts connections.
- Another `keyroute run` may take the directory during the restart. It would find the port taken, and both would end.
- Go passes no extra files to a child on Windows.

**Test.** `TestADeviceTakesConnectionsWhileItsNewProgramStarts` is the expected failure.
