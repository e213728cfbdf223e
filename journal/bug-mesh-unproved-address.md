# A peer can turn its traffic on an address that it does not own

**Open.** **Found by** a model reviewer of the manual, which admitted it.

**Cause.** An authentic packet moves its peer's path to wherever it came from. A peer can forge that source, or state any address in its locator or in a punch.

**Not built.** The probe that exists proves nothing, as its nonce is the time. A challenge of each new address would need a budget of bytes for each path, and would hold every new hole up for a round trip.
It would also end only the first of the three ways. Contents stay encrypted, so the harm is unwanted traffic, and takes an altered program.

**Test.** `TestAPeerCannotTurnItsTrafficOnAnAddressThatItDoesNotOwn` is the expected failure.
