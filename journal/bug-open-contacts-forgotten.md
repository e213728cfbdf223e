# A restart forgot which contacts have open ports

**Found by** a model tester of home networks, by reading.

**How it showed.** In a test, a restarted node with more contacts than it keeps dropped the open one, and its ticket named no way in.

**Cause.** Open ports are the last contacts to be dropped, as they are the way back after everyone has slept. `peers.json` did not say which they were.

**Fix.** It lists them under `open`. A file without that list is read as before.

**Test.** `TestARestartRemembersWhichContactsAreOpen`.

**Cost.** None.

## A device kept only its links

A device links to about four hosts, and saved only those. If they slept or had moved at its next start, it found nobody, though it had held every open host's locator. It now keeps up to 32 of those as contacts too.
They are greeted only while it has hardly any links, so a node at rest sends nothing more. Addresses that have lasted are not preferred: that was not tried. The test is `TestADeviceRemembersOpenHostsToWhichItHasNoLink`.
