Packages: page. Release: 0.6. Status: current.

# The page blamed sleeping laptops for every refusal

**Found by** a model tester of the page.

**How it showed.** An upload to a bucket with unconfirmed guests waited for ever.

**Cause.** Every such refusal counted as an outage.

**Fix.** Refusals that no waiting mends keep their own reason, as does a device that is shut out. An upload waits only for an outage, and shows why.

**Test.** `TestFromAnInvitationToARestoredFile`.

**Cost.** None.
