Packages: mesh. Release: 0.4. Status: current.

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

## Forwarded ports that never show as open

With 16 laptops on overloaded cores, a device still failed to save one of seven open hosts, and was cut off once the other six slept. My first guess was that it looks through its locators only every 20 s.
It now also looks when it saves, but two of four runs still failed. A log then showed that such a host takes itself for address-restricted, for the whole run: once it has sent to every address, no knock can prove more.

Those hosts now make up the 32. Eight of eight runs then held. The test is `TestADeviceSavesHostsThatMayBeOpen`.
