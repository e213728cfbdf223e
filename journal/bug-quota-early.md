Packages: block. Release: 0.4. Status: current.

# A quota was "used up" at 77%

**Found by** a model tester of the commands. Among four equal homes, a member who stored 8 MiB files got 507 at 194 of 250 MB, while one laptop held nothing. restic could then not prune.

**Cause.** Each host enforced its share of the quota, three quarters among four. The member's two own volumes had the same three holders. Once those were at their shares only one home was willing, and a write needs two.

**Fix.** A host at its share asks every other what the member has, and allows what is left of the whole. It goes no further than the other homes would need if the heaviest had none: a third more among four, and an eighth among nine.
Among over 64 laptops nobody is asked.

| Option | Why not |
|---|---|
| Give every host the larger share | Data that is spread evenly would reach 133% of the quota. |
| Let hosts of own volumes allow a whole quota among few hosts too | With nine homes that is more than a disk, and it does nothing for data that missed a sleeping home. |

**Cost.** Hosts under their share ask nobody, so uneven writes among eight homes stopped at 1.25 quotas, against 1.17. A host that is silent counts as holding nothing, so a member can go up to that third past the quota while one sleeps. While a member at its share goes on writing, each host asks all others every 10 s, and a write can wait 2 s for that.

**Test.** `TestAQuotaCanBeFilledWhenOneHomeHasNoneOfIt`.
