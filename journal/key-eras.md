Packages: era. Release: 0.3. Status: current.

# Building the eras

[The design](member-key-theft.md) left open how an era reaches a shared bucket.

| Option | Verdict |
|---|---|
| The owner seals with (present era, the policy's key id), and needs no change of policy | Guests then need every era of every id. A writer who hears late can use a pair that no policy lists, and its record is unreadable to them for good. |
| Derive each key from one for the id and one for the era, so that guests need only their sum | The thief derives every id's key, and a guest whom the thief added has the era's. Together they read on after that guest is removed. |
| **The key id carries its era, and a revocation rotates the policy** | Chosen. It reuses the rule that a key seals nothing until a final policy lists it. |

A thief's likeliest move is to share the bucket with an accomplice, before or after the revocation. So renewing a shared policy by itself would hand over the new keys.
The revocation shows the grants and asks. Until then the bucket takes no writes, and rewriting its policy exports no key of the new era. A private bucket at first renewed only at its next write.

Three traps, each now a test:

- A guest's record that does not open counts as a deletion. A device that lacked the era would have answered 404 for guests' objects, and could have deleted the bucket as empty.
- Two devices that revoke at once give each other's victim the same era. An era states how many devices were revoked, and `status` says when there are more.
- A recovered device forgets the eras beyond its first roster. On real processes, one run in 14, such a device had a roster and no laptop answered it for 30 s. It had most likely knocked at a revoked device.
  Only a node that is admitted and caught up now gives a first roster, and a device introduces itself to any neighbour that does not know it.

Records are [still signed with the member's key](dating-records.md).
