Packages: api. Release: 0.6. Status: current.

# A program of 0.5 joined a cooperative that 0.6 had founded, and could never use it

**Fixed by refusing.** **Found by** a model tester of upgrades.

**Cause.** 0.5 cannot read a charter of level 3, but took its invitations. And each founder builds the charter from the code, at the level of their own program. So founders with different releases made different cooperatives, with no error.

**Fix.** Invitations and charters of such a cooperative are codes of version 2. 0.5 refuses those as "from a newer Keyroute than this one". A charter code of version 1 gives a charter of level 2 in every later release, so founders may mix releases if the one with 0.5 runs `found finish`.

**Tests.** `TestAllFoundersBuildTheSameCharterWhateverTheirRelease`, `TestAnInvitationIsRefusedByReleasesThatCannotReadTheCharter`.

**Cost.** None for a cooperative that an earlier release founded.

**Rejected** on paper: to found at level 2. The checks of level 3 would be off for the first week or two.
