Packages: roster. Release: 0.4. Status: current.

# Three strangers kept every roster change from a host

**Found by** two model testers, of the roster and of the network, independently.

**How it showed.** Three fresh keys linked to a host, stated another digest, and listed an endless roster slowly. Twelve hours later the host still admitted a revoked device, and said that it had caught up.

**Cause.** A host pulls from any neighbour whose digest differs, since its own roster may be too old to know an honest one. All pulls shared three places, and one could last for 4,096 calls of 20 s.

**Fix.** Strangers have one place of their own, for three minutes, and do not queue for it. A member's altered devices could have done the same, so a member has two pulls at most, a pull must keep up 2 KB/s, and one that finds no place within a second makes four calls without one, which is enough for a revocation. A node with no roster drops a peer whose first page lacks the charter.

**Tests.** `TestSlowNeighboursHideNoRevocation` fails without it, for strangers, for one member's devices and for four members'. `TestAnOldRosterCatchesUpFromANewcomerBesideASlowStranger` guards the reason for pulling from strangers at all.

**Cost.** A laptop whose roster is so old that it knows nobody around it catches up more slowly, and only by 4 MB of decisions. Two members together can still hold up a long pull.
