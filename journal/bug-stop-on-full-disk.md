Packages: console, control. Release: 0.6. Status: current.

# `keyroute stop` on a full disk did not keep a service's node stopped

**Fixed.** **Found by** a model tester of overload, who saw it once, and repeated by a model fixer on a full tmpfs.

**How it showed.** The command said that the node had stopped. A laptop and a member's device both ended with 1, after which [a service](bug-service-restarts-stopped-node.md) starts them again. By reading, a release on trial would have been blamed.

**Cause.** The last save of `peers.json` failed, and any error at the end counted as a crash. So did a stop that [hung](bug-stop-hangs.md).

**Fix.** Once a command has asked for the stop, whatever else ends the node is logged, and it ends well.

**Test.** `TestAStopByCommandEndsWellThoughTheLastWritesFail`. No real service manager ran, and the stop that hangs was not tried.

**Cost.** The exit status no longer tells of such an error. A stop in the second in which a node ends for an upgrade uses that try up.
