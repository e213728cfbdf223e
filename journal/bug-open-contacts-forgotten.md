# A restart forgot which contacts have open ports

**Found by** a model tester of home networks, by reading.

**How it showed.** In a test, a restarted node with more contacts than it keeps dropped the open one, and its ticket named no way in.

**Cause.** Open ports are the last contacts to be dropped, as they are the way back after everyone has slept. `peers.json` did not say which they were.

**Fix.** It lists them under `open`. A file without that list is read as before.

**Test.** `TestARestartRemembersWhichContactsAreOpen`.

**Cost.** None.
