Packages: mesh. Release: 0.4. Status: current.

# Any stranger could crash any node

**Found by** a model tester of the network.

**How it showed.** One address opened 520 sessions under fresh keys, each naming an unknown door, and then sent a Reset for each. Three laptops of three died of a nil dereference within a minute.

**Cause.** `PeerFor` made room for a new stranger by forgetting another, in the middle of whatever had called it. Looking up the door of the oldest guest forgot that very guest, whose handshake was being sent.

**Fix.** `PeerFor` forgets nobody. Guests are evicted at the start of a call into the router, when no part holds a peer. A door that is not admitted is not looked up at all, so naming doors evicts nobody.

**Test.** `TestAStrangerWithManyKeysCannotCrashANode`, which panics without it.

**Cost.** The table of guests can be a few over its limit until the next call.
