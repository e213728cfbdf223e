Packages: console, api. Release: 0.4. Status: current.

# A revocation made while the node started was erased

**Found by** a model tester of the commands, on real processes.

**How it showed.** `keyroute run & keyroute device revoke phone` printed "Revoked". The node never took it in, and erased it at the roster's next change. The phone went on reading and writing.

**Cause.** A command took "the node does not answer" for "no node runs", and wrote the roster's file. The node had read that already, and later rewrote it from memory.
Every command that signs something did the same, as did two commands at once.

**Fix.** A command writes that file only while it holds the lock that a node holds for all its life. If a node has the lock, the command waits until it answers or exits, and fails after ten minutes.
A second lock, `edit.lock`, makes commands take turns, and makes a starting node wait for one instead of failing.

**Tests.** `TestARevocationIsNotWrittenUnderANodeThatIsStarting` and `TestCommandsAtOnceAllTakeEffect` in `internal/membership`.

**Cost.** A command waits for a node that is starting. The directory has one more empty file.
