Packages: repair. Release: 0.4. Status: current.

# A laptop that was once given up was never copied from again

**Found by** three model testers, each by reading. A simulation confirmed it.

**Cause.** After a removed laptop had missed a month of calls, hosts stopped calling it. Its readmission did not clear that count. If it was later revoked while it ran, nobody asked it for its blocks.

**Fix.** The count ends when the laptop is admitted again. A host that was away meanwhile may miss that, so a laptop that has been given up is still called once a day and at each start.

**Test.** `TestALaptopThatWasOnceGivenUpIsSalvagedAgain`.
