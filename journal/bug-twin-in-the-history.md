Packages: index. Release: 0.7. Status: current.

# Two bodies of one write kept the seats apart

**Seen.** `TestWhims` with seed 987459823: a minute after the faults, one seat still had one item more than the others. No answer was wrong.

**Cause.** A write that a change of seats cuts is endorsed again, and so has two bodies under one stamp. Digests cover names and stamps, so seats can hold either and still agree.
A kept item is named by the hash of its body. So once the name was overwritten, the seat with the rarer body had a kept item of its own. That was endorsed in an earlier epoch and no other seat had it, so they disowned it at every comparison.
The item in the trace was a kept one, filed in the last epoch and endorsed in the first. The rest of this is by reading. The random policy probably had no part in it.

**Fix.** A seat that disowns another's endorsed kept item ends the epoch, as it does for a revoked device's overdue record. The change makes the seats equal.
`TestSeatsAgreeAgainIfOneKeepsABodyThatTheOthersNeverHad` plants such an item.

To take the item instead would need no change of seats. But one seat's word would then add to the history.
This may be the cause of `seats-stay-apart`, which nothing shows.
