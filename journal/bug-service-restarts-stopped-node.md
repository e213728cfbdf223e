Packages: autostart. Release: 0.6. Status: current.

# `keyroute stop` said that the node had stopped, and its service started it again

**Fixed,** but not run under a real service manager. **Found by** a model reviewer of the design, by reading.

**Cause.** `Restart=always` and `KeepAlive` restart a program after any end.

**Fix.** The service restarts the node unless it has ended with 0. That alone would leave it off after a stray signal, as from a program that frees memory. So under a service a signal ends it with 75, also if only an upgraded child gets it.
On Windows the service stays, with no node.

**Tests.** `TestAServiceLeavesAStoppedNodeStopped`, `TestAServiceStartsANodeAgainAfterASignal`, `TestAServiceEndsWellOnlyByCommand`.

**Cost.** A service from an earlier release must be installed again.
