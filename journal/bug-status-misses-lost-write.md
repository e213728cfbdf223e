Packages: index, status. Release: 0.4. Status: current.

# `status` said that the data was safe while the index lacked a write

**Fixed for the device that knows, and impossible for others.** Found by a model reviewer of `status`, and then shown on real processes.

**How it showed.** Three laptops were put back from images that lacked the latest object. Its writer got 503 for it, as it [should](bug-most-seats.md), but `status` on that device said "Yes", and counted one object fewer.

**Cause.** `status` checks what the listings show, and those came from the same seats.

**Fix.** It also reads again the last 128 names that the device has written, and the last 128 that it has refused for being too old. If the seats lack one, the answer is "No", with what to do.
It is "Yes" again once the seats have that version or a later one.

**Tests.** `TestADeviceFindsOutThatTheSeatsLackAWrite` and `TestDataIsNotCalledSafeWhileTheIndexLacksAWrite`. On real processes the same steps give "No", and "Yes" after the object is stored again.

**Cost.** Up to 256 more reads in a report, 16 at once. One that finds a loss takes 10 s longer.

**Not covered.** A device that has restarted since, or has not seen the write. It gets the same answers as if nothing had been written, which is the argument of
[most-seats](bug-most-seats.md), [one-seat-forgets](bug-one-seat-forgets.md) and [several-old-disks](bug-several-old-disks.md). A lost write with 128 later ones is missed until a client asks for it.
