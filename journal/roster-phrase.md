Packages: roster. Release: 0.1. Status: current.

# Why adding a device takes the phrase

A member's own device must hold the member's key, to open their buckets. If that key could also add devices,
a thief would answer a revocation by adding a fresh one, and could revoke the owner's.

| Option | Result |
|---|---|
| The member's key signs claims | Revocation means nothing. |
| An admitted device signs them, and a revocation lists those that stand | Works, but two devices can revoke each other, so the phrase is needed to break the tie anyway. |
| **A second key, derived from the phrase and never stored** | Chosen. A new device needs the phrase for the member's key in any case, so adding a device and recovering are one command. The cost is typing it to add a laptop or revoke. |

Votes are signed by the member's key, not a device's. If revoking a device voided its votes, one member could undo an
admission; if it did not, a device's signature would add nothing.

Reading the index's record check showed a hole in the first version. It asked for the one owner of the device that
signed, and a thief can have an accomplice claim the stolen device too. Whichever rule then picks the owner, it can
pick the accomplice and void everything that the device wrote. The roster now lists all of a device's claimants.

A stolen device still knows the member's key, which cannot be rotated.
