Packages: index. Release: 0.7. Status: current.

# Laptops that a rescue of 0.4 had given up served old data

**Fixed.**

**Cause.** An upgraded host compared its rescues with half of the near homes, as a rescue had needed most. But three laptops that were given up, and three homes that joined them, were half of ten.

**Fix.** It waits for every near laptop. The weights of homes, and the allowance for an emptied disk, are gone.
To do without one home was considered, as one alone cannot have made a rescue. But its partners may have left the roster long ago, and releases before 0.4 left no note there.

**Test.** `TestGivenUpSeatsThatAreHalfOfTheirRosterServeNothing`.

**Cost.** After an upgrade from 0.4 or earlier, buckets wait until each near laptop has been on once, or is revoked. `status` says so after 30 s. Hosts that have run 0.5 or 0.6 have compared already.
