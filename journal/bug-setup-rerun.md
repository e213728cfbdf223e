Packages: console, api. Release: 0.4. Status: current.

# An interrupted set-up could not be run again

**Found by** a model tester of power cuts, on real processes.

**How it showed.** After a cut during `found start`, the same command failed with "member.key already holds another key". A `join` that met a full disk did the same.

**Cause.** The member's key is saved before the device's. The second run makes a new phrase, and a saved key is never replaced.

**Fix.** Where there are Keyroute's settings and no device's key, set-up moves the other files that it writes into a folder `unfinished-*`, and says so.
It deletes nothing, as a node that has lost only its device's key looks the same.

**Test.** `TestAnInterruptedSetUpCanBeRunAgain` in `internal/membership`, for every pair of set-up commands.

**Cost.** None seen.
