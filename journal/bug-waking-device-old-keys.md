Packages: index. Release: 0.4. Status: current.

# A device that slept through a revocation sealed its first writes under keys that the revoked one had

**Found** by a model tester of the operator's tools. Two to four of four PUTs, sent as a lid opened, were acknowledged. With a host's help the revoked phone read them.

**Cause.** A gateway checked eras against its own roster alone. A reservation takes one round trip, and catching up with the roster three.

**Fix.** With each promise a seat names the eras that it knows: the owner's, the writer's and the named guests'. A promise counts only once the device's own roster has them, and the seat is asked again until then.
Nothing is sealed before a majority has promised. A seat that names a false era only loses its own say.

**Test.** `TestADeviceThatMissedARevocationReservesNothingUntilItHasHeard`.

**Cost.** Such a write waits for the roster, and gets 503 after 10 s. A promise grows by 36 bytes for each of those members who has ever revoked a device.

**Rejected.** To wait for the roster after every start or sleep would miss a device that was only cut off.
