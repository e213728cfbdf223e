Packages: object. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# A running device went on using a policy that a rescue had lost

**Fixed.** Found by a model tester of the core, on real processes, as `rescue-ghost-bucket` and `rescue-guest-404`.

**How it showed.** A bucket was made on two laptops that a rescue gave up. The device that had made it acknowledged PUTs into it, while all others said `NoSuchBucket`.
Where the lost change was the end of a grant, a writing guest's device went on sealing under the key that this had drawn. Other guests lacked that key, and took its PUTs for deletions.

**Cause.** A device used the policy in its memory if that was no older than the version which a quorum named, and never replaced it by an older one. A rescue takes versions back.

**Fix.** A policy in memory carries the number of its partition's rescues, from the epoch whose majority answered. It serves only requests that were answered under the same number.
So no single seat's word takes a policy back. The device now acts as one that has just started: a lost end of a grant holds again when the laptops return, [within the same limits](bug-unshare-undone.md).

**The rest of what a device remembers**, by reading:

| What | Across a rescue |
|---|---|
| Verdicts on deletions | Kept by rescue, but a change of policy looked them up as if there had been none. A running device then took a bucket for deleted that the rescue had kept, and a new one got 503 while a decided closing stayed in the policy. Fixed. |
| A shared bucket's entry in the catalog | A device went on writing to a bucket whose acceptance was lost, and which its ListBuckets left out. It now reads the entry again once its roster notes a rescue of the catalog. Until the catalog has answered, such writes still reach the owner's bucket: see [rescue-stops-shared](bug-rescue-stops-shared.md). |
| That the catalog lists an own bucket | See [rescue-unlists-bucket](bug-rescue-unlists-bucket.md). |
| Versions written or read | Kept by rescue. See [salvage-end-503](bug-salvage-end-503.md). |
| Copies for listings | Kept by rescue. |
| Records, pages and a seat's last account | Used only if the seats name that very version or digest. |

**Tests.** `TestARunningDeviceForgetsABucketThatARescueLost`, `TestRunningDevicesSealUnderNoKeyThatARescueLost`, `TestARunningDeviceForgetsASharedBucketWhoseAcceptanceARescueLost`
and `TestAChangeOfPolicyAfterARescueFollowsThePresentVerdict`. Each failed without its fix.

**Cost.** After a rescue, one more read for each bucket in a device's memory.

**Rejected.** To use the remembered policy only if a quorum names that very version. A quorum names the highest of its seats' words, so one seat could have kept the lost policy in use.
