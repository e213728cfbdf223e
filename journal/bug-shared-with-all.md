# The code of a bucket shared with everyone outlives a membership

**Open for a laptop's help.** For a member's it is impossible to fix, while `--all` means that any member who has the code may read. A model reviewer of the roster found it, and the manual admitted it.

**How it shows.** A guest's revoked device opens a later write that it has been handed.

**Why no fix exists.** Seats and holders refuse a revoked device and a former member, so the attack needs an accomplice: a present member, or a host, whose keeper is one.

1. The thief has the code, and can give it to the accomplice.
2. The accomplice is then a member who has the code, which is all that `--all` asks of a guest. Nothing in the system knows who else was meant to get it.
3. So whatever lets an honest guest open a later write lets the accomplice open it, and pass it on.

That holds however the keys are changed or wrapped. It ends only when the code itself stops working, for honest holders too, and a person hands a new one round. That is `keyroute bucket unshare BUCKET --all`.
To let in only those who have already accepted is sharing by name, which has no such gap.

**A narrower case** is a host that helps without its keeper, as a stolen laptop might. A newcomer opens the bucket with the code, a key that no guest has ever seen, and what hosts store. The thief has all three, since hosts hold nobody's key.
So shutting the thief out shuts out each newcomer, until a device that has the keys runs and wraps them anew. That outage would fall on plain users, and the thief would only need a member in place of a laptop.

Such a second key could be wrapped to every member, at 80 bytes each in the policy. But nothing shows which revoked device had the code, so every revocation in the cooperative would stop guests' writes until the owner's device ran.
Any member could repeat that at will. That was offered as a proof, and [did not hold](trust-and-edges-checked.md#the-proofs). `TestARevokedDeviceReadsNothingLaterOnceABucketSharedWithAllHasANewCode` checks the remedy.
