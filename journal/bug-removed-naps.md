Packages: repair. Release: 0.4. Status: current.

# After a nap of removed laptops, `status` said "Nothing to repair" while they had the only copies

**Found by** a model tester of the fix of [`status-no-repair`](bug-status-no-repair.md). Three revoked laptops slept for 90 s while they handed in their blocks. During the nap and after it `status` gave the signal
to wipe them, and 13 of 120 objects were only there.

**Cause.** A job that lost touch with a removed laptop ended as if finished, and that laptop was next asked up to hours later. `status` also thought only of removed laptops that answered at that moment.

**Fix.** Such a laptop counts as unasked again, and is called within a minute. A host remembers, through restarts, the volumes in which it saw a block that only removed laptops have.
`status` reports those as trouble whether or not the laptops answer, and calls nothing lost meanwhile.

**Cost.** If such a laptop is dead for good, the report lasts until hosts stop calling it, after about a month. Nothing is known of a laptop that has never answered since its removal, as that is also how a dead one looks.

**Tests.** `TestBlocksOnRemovedLaptopsThatNapAreReportedAndFetched`, which fails without the fix. Its first version asked only one new holder, which was not always the first to see the lists.
The tester's script passes. In it, fetching had not resumed a minute after the laptops woke: calls to one that has missed several are spaced up to an hour apart.
