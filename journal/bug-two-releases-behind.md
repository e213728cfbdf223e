Packages: upgrade. Release: 0.6. Status: current.

# A laptop that the level had passed never heard of a later release

**Fixed** for laptops that run 0.6 or later. **Found by** a model reviewer of the manual, which admitted it.

**Cause.** Such a laptop takes no part in gossip. It asked for the roster only once it had fetched the release that it knew of, which the others may have deleted.

**Fix.** It asks for the roster every three minutes.

**Test.** `TestALaptopThatTheLevelHasPassedGoesOnAskingForTheVote`. Two rises were not tried on real processes.

**Cost.** That traffic, which was not measured. It fetches statements that it cannot read again each time.

A laptop that runs 0.5 makes no call for the roster, so no later release can reach it. It must be upgraded by hand.
