Packages: era. Release: 0.2. Status: current.

# A stolen device keeps the member's key

The eras have since been [built](key-eras.md).

**Problem.** Revoking a device shuts it out of the network, but it still holds the member's secret, from which every record key follows. Any host may
read any partition, so a thief with one host's help reads later writes too. Nothing below was built or measured. It is a design, and the reasons for not yet building it.

The secret does four jobs, and a remedy has to say what becomes of each:

| Job | What the thief keeps |
|---|---|
| Derives the keys of the member's buckets | reads their later records, and so their contents |
| Signs policies | through a lying seat, plants a grant, or names a key that it knows as the current one |
| Opens keys that others wrap to the member | reads other people's later writes in buckets shared with the member |
| Signs votes | votes through an accomplice |

## Options

| Option | Verdict |
|---|---|
| Rotate the key id, as for a revoked grant | No use: the thief derives every id's key. |
| Only a partition's seats and standbys may read it | Narrows the helper from any host to about nine for each bucket. Worth having, and no remedy. |
| Remaining devices draw a secret and wrap it to each other and to the recovery key | Needs no phrase at the time. But `keyroute recover` sees the phrase before it has a network, so it would have to store the recovery key, which the next thief then has. |
| Each device is set up with a key that yields a secret for every device but itself; records are sealed with those of all revoked devices | No messages at all. But two stolen devices together yield everything, and a burglar takes two. Existing devices have no such key. |
| **Eras** | The smallest that is sound. Below. |
| Succession: the recovery key names a new member key, which inherits seniority, home and grants | Covers all four jobs. Bucket ids hash the owner's key, so every record is rewritten in another partition, and its blocks, which name their partition, are uploaded again. That is today's advice with fewer votes. |

## Eras

1. The phrase yields a hash chain of 256 secrets, one for each device that a member can revoke. A later one gives all earlier ones.
2. `keyroute device revoke`, which has the phrase, signs a roster statement with the next era's number and public key, and its secret wrapped to each
   remaining device. It must be in the roster: a record in the index can be hidden or replaced by the thief's seat.
3. A gateway seals records under its latest era, and names the era in a new record format. It refuses to write if the roster names an era that it lacks.
4. Policies are also signed by the era's key, and others wrap shared keys to it. Gateways refuse a policy of an earlier era, so the revocation goes on to
   rewrite the member's policies, showing the grants, and owners who share with the member rotate when they next run.
5. `keyroute recover` keeps the end of the chain only until it has fetched the roster.

The name key stays, so the thief can still test a guessed name. Votes stay too.

## Why not now

- A node of the first release fails a whole pull that holds a statement of an unknown kind. Eras need a second gossip method, and reach
  nobody through old nodes, while step 3 is only safe if they reach everyone.
- The member's own devices and grantees that are not upgraded could not read the new records, and would go on writing under the old key.
- A mistake in step 3 or 5 makes backups unreadable, which is worse than the gap. It needs the witness and a review of its own.

Without step 4 it would protect only buckets that are never shared. Until then `keyroute device revoke` says what revoking does not do.
