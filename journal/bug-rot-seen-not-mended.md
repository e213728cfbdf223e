Packages: repair, status. Release: 0.4. Status: current.

# `status` found rotten copies, and nothing mended them

**Found by** a model tester of the core. One bit flipped in the headers of eight blocks on one laptop. `status` said "8 readable, but short of a copy" and "Nothing to repair", and the same 75 s later.

**Cause.** Asked about a block with a bad header or a short file, the host answered "no copy" and told repair nothing. The block stayed in its digests until the scrub came by.

**Fix.** The host reads such a block at once, which marks it for mending. And a report that finds an object short of a copy does not say "Nothing to repair".

**Tests.** `TestACopyThatStatusFindsWantingIsMended` and `TestAnObjectThatIsShortOfACopyIsNotNothingToRepair`.
