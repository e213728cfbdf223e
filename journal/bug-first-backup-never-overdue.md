Packages: backup. Release: 0.6. Status: current.

# A first backup that never ended raised no notice

**Found by** a model reviewer of the design.

**How it showed.** In a unit test, a device whose first backup had not ended was not overdue a year later.

**Cause.** A first try was excused until it failed, and neither a hang nor a stop of the node is a failure.

**Fix.** The node stores when it first tried, and the excuse lasts two days. A run that neither reads a file nor asks the gateway anything for a whole hour awake is ended.

**Tests.** `TestAFirstBackupThatNeverEndsBecomesOverdue` and `TestABackupIsEndedOnlyOnceItStandsStill`.

**Cost.** A first backup that takes over two days raises the notice while it runs.
