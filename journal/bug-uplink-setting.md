Packages: config. Release: 0.4. Status: current.

# `host --uplink 0.1` was accepted, and the node never started again

**Found by** a model tester of the commands, on real processes.

**How it showed.** The command confirmed the limit. The next start exited with the mesh's "must be at least 200000", and `doctor` called the files good. A `degree` over 96 did the same.

**Cause.** The check of the settings lacked the mesh's bounds.

**Fix.** It takes them from the mesh, and bounds the numbers that could overflow. No command saves such a setting, and one written by hand is named at start and by `doctor`.

**Test.** `TestSettingsThatTheMeshRefusesAreNotSaved` in `internal/config`.

**Cost.** None. `keyroute host --uplink` still mends a limit that 0.3 had saved.
