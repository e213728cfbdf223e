Packages: object. Release: 0.6. Status: current.

# The 17th shared bucket was never offered

**Found by** a model tester of sharing.

**How it showed.** Sharing succeeded, and the guest's page showed nothing.

**Cause.** A laptop kept 16 notes between two members, and dropped the one left first. The owner left the newest first.

**Fix.** The newest is also left last, which serves laptops of 0.5 too. The limit of 16 is gone: a guest's full box drops a note of whoever has left the most.

**Test.** `TestAnOfferReachesOnlyItsGuestAndOutlastsRestarts`, `TestOneMemberCannotCrowdOutAnothersNote`.

**Cost.** None.
