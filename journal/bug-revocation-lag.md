Packages: roster. Release: 0.7. Status: current.

# `device revoke` succeeded while most seats had not heard

**Fixed.** That a thief is the owner until the seats hear is a [limit](../docs/security.md), and so is what they do to listings meanwhile.

**How it showed.** Three of five laptops slept through a revocation, which succeeded as one other had it. The two that knew were switched off, the three woke, and the thief wrote.

**Fix.** The device has every laptop that is awake fetch the roster, and counts those that have saved it. For each bucket it then reads the present epoch, and succeeds only if the other seats are fewer than a majority.
It uses the roster's own comparison, which now also says whether the file has it all, so it works beside 0.6. To tell only today's seats would be cheaper, but any laptop may be given a seat next.
To push the revocation alone could undo a settlement, without the statements that go with it.

**Tests.** `TestARevokedDeviceWritesNothingThroughLaptopsThatCannotHear` on real processes, and `TestOnlyALaptopThatHasSavedARevocationCountsAsInformed`.

**Cost.** A few small calls to each laptop, and one read for each bucket unless all laptops have confirmed. A silent laptop adds up to 5 s, and a bucket with no quorum 10 s. The command now fails while the node is stopped, or a bucket is parked or stuck.

**Not covered.** Laptops that slept through the revocation can later be given most seats. They catch up with a neighbour within seconds, but nothing makes that come first. Buckets that were offered and never accepted are not checked.
