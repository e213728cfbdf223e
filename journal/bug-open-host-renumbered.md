# A new public address loses the one open host

**Open.**

**Found by** a model tester of the core.

**How it shows.** Of four homes, one forwards a port. Its router returns with another address. Two minutes later that host has no neighbour, and a member's device that then starts on a new address reaches nobody.

**Cause.** The others know it only by its old address. It knows theirs, but their routers drop packets from an address that they have not sent to.

**Why it is not fixed.** No packet can cross in either direction, so only a third party can carry the new address: a second open host, or a name. The cooperative runs no service outside its homes. A name in `peers` is looked up again every 10 s. With the same script, and a name that followed the address, the host was back with all four neighbours when looked at a minute later.

**Test.** `TestTheOnlyOpenHostReturnsFromANewAddress`, which is expected to fail.
