Packages: page. Release: 0.6. Status: current.

# The page called a device shut out before any laptop knew

**Found by** a model tester of the page.

**How it showed.** With all laptops paused it said "It has been shut out", and after a reload "Revoked".

**Cause.** It went by this device's own roster.

**Fix.** Each time that Devices is drawn, a revocation is pending until a laptop confirms that it has the news.

**Test.** `TestTheNamesakeIsPointedOutAndAnUnheardRevocationIsPending`.

**Cost.** While no laptop answers, old revocations show as pending too.
