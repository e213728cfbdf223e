Packages: roster. Release: 0.1. Status: current.

# Rules that hold with no clock and no order

## Problem

Any t members must be able to admit or expel, fewer must not, and t colluders must not take over. The
state has to be a function of a set of statements, and a signer can put any date or parent on one. These
options were weighed by argument, not by measurement; the last was built and property-tested.

| Option | Why not |
|---|---|
| Order statements by a Lamport height and apply caps in that order | Colluders sign early heights, use up their own caps "before" admissions they made long ago, and void those with everyone admitted through them. |
| A lifetime cap for each signer | To grow from 3 to 4,000, a newcomer's cap must exceed t, and then invented members multiply too. |
| Seniors expel juniors; a supermajority expels anyone | Founders become a standing authority, and invented members become the supermajority. |
| Hosts in a few homes countersign each admission | t colluders keep t homes. A majority would be 111 signatures for each of 4,000 admissions. |
| Seasons, closed by a majority of homes that lists what stands | Every motion made while 111 keepers get round to signing would be lost at the close. |
| **Allowances on unsettled motions, renewed by a majority of homes** | Chosen. A motion has no season: it is settled, or judged by today's electorate. |

Nothing has a position, so nothing can be backdated. An expulsion names the votes that it spares.

## Wrong turns

- **A cap that voids the excess lets one member expel.** Whatever rule picks the surviving votes, a member
  can sign extra motions until an old admission drops out. So a motion falls only if all its voters have
  overdrawn.
- **The first version (09c6769) let newcomers vote beside one established sponsor.** That sponsor could then
  undo the admission alone, by the same trick. 0583669 gives newcomers no vote until they are settled, which
  also removed a fixed-point loop. The cost is a wait, so in small cooperatives each vote settles its own motion.
- **Settling a home before its keeper's admission** closed the motion with no effect, for ever. It now waits.
- **A pure function cannot stop the founders.** At the start they were every home, so a history that they forge
  is as valid as the real one, and can be longer. The store therefore pins all but its last settlement. Pinning the
  last too would split the network whenever two settlements pass at once. Nodes can still diverge if two
  chains each grow by two during a partition, which needs keepers who sign both.

## Left open

A majority of 220 keepers must each type a command now and then. Hosts could sign after a month awake, but
that would also settle a coup that nobody had looked at. Giving unsettled homes no data would close the last
gap, at the price of making every new home wait for that majority.
