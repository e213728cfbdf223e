Packages: status, object. Release: 0.6. Status: current.

# `status` called the quota full while uploads succeeded

**Found** by a model tester of overload. Four copies of a film within its bucket gave "158%. Your quota is full", with a third of it in use.

**Cause.** Such copies share blocks, and laptops count blocks. `usage` charged each record in full, and `status` made a second count of its own from listings.
A deleted copy likewise counted as kept, though its blocks were live.

**Fix.** `usage` charges each upload once in a bucket, and calls it kept only if nothing that stands names it. `status` takes that figure. If it cannot be had, the listing's figure is called an estimate, which never says that uploads are refused.

**Cost.** An exact count remembers each upload's ID. A sample of a large bucket still charges copies whose twins it has not drawn, and so does a guest's count, which has only listings.

**Tests.** `TestCopiesThatShareBlocksAreChargedOnce` and `TestTheQuotaIsJudgedByWhatIsChargedAndNotByWhatIsListed`.
