Packages: api, console. Release: 0.4. Status: current.

# When three of six keepers left, nobody could settle again

**Found by** a model reviewer of the roster, in a Go test.

**How it showed.** Three keepers closed their homes and left, each as the manual says. Neither the three remaining laptops nor their keepers could ever settle.

**Cause.** A home counts towards the majority until its keeper's departure is settled, and a member who has left cannot sign. Six homes need four.

**Fix.** `keyroute leave` refuses while those who stay could not settle without the leaver, and says to settle the earlier departures first.
Letting an open departure thin the majority would let *t* members outlast the rest.

**Test.** `TestKeepersCannotLeaveTooFewToSettle` in `internal/membership`.

**Cost.** A keeper may have to wait for a settlement before leaving.

**Not covered.** Keepers who leave at the same moment, before either has heard of the other, and a cooperative that is in this state already.
