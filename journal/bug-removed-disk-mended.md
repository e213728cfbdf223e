Packages: repair. Release: 0.4. Status: current.

# "Nothing to repair" as soon as a removed laptop's disk was mended

**Found by** a model tester of the operator's tools. The keeper plugged a revoked laptop's disk in again, as `status` asked. 8 s later it said "Nothing to repair", with ten blocks on that disk alone.

**Cause.** A listing's error was only logged, so the laptop told the hosts that it held nothing. They put off their next call by up to 12 hours.

**Fix.** Its digests and lists say [whether it sees all its blocks](bug-removed-disk-unplugged.md). A host copies what is shown, forgets nothing that it had seen there, and calls every minute until the answer is whole.
`status` waits for that. Two more of the kind came from reading the code:

- A host whose own disk was out of sight when a laptop was lost never doubted its volumes. It now does once it sees them.
- Blocks refused for their writer's quota were filed with garbage, and so dropped out of "only on removed laptops".

A laptop that took blocks without its disk [shows that disk late](bug-removed-disk-put-back.md), which is open.

**What lost.** Refusing to answer at all. A disk that only takes no writes, or the new disk in place of a missing one, may have last copies to give.

**Cost.** Such a laptop gets a call a minute from each host, and lists its disk every five minutes, or every minute while the listing fails.
If a disk with last copies that the hosts had seen is gone for good, `status` reports them until the laptop runs with an empty directory and gives that disk up, or has been off for a month.

**Tests.** `TestARemovedLaptopIsAskedAgainOnceItSeesItsBlocks`, `TestBlocksSeenOnARemovedLaptopAreRememberedWhileItMissesItsDisk`, `TestALossIsLookedIntoOnceTheDiskIsBack`
and `TestBlocksPastAQuotaThatOnlyARemovedLaptopHasAreReported`. The tester's script passes.
