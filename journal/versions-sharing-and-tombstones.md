Packages: index, object. Release: 0.3. Status: current.

# Sharing with everyone, and tombstones that expire

## One grant for 4,000 members

A named grant costs a wrapped key and a permit, over 200 bytes. Each guest fetched the whole policy, and each seat decoded it for every request.

| Option | Why not |
|---|---|
| 4,000 grants | About 1 MB for each guest of each bucket, and newcomers need the owner to act. |
| A record for each grantee | 4,000 writes for each bucket and each new key, and the same trouble with newcomers. |
| Keys in the clear, with seats checking membership | Hosts would hold the means to read. |
| One key for the cooperative, in the roster | Every host has the roster, and each expulsion would have to change every bucket. |
| **A key in the code** | Chosen. Members pass a code round in any case. |

The price is that an expelled member keeps the key, and with a host's help can read later writes until the owner shares anew. The guest's catalog keeps the name key,
so the first read and the policy go in one round.

## Tombstones

A guest who wrote and deleted 11,529 keys used up a 16 MiB quota for good, and the owner's PUTs to any bucket got 507.

Expiry alone would still block the owner for a month. So tombstones are charged to their writer, in an account apart from objects, and also expire. The same guest is now stopped after 18,000 keys, and 20 of 20 PUTs by the owner pass.

Dropping them at the change of generation, like release notes, would keep digests equal. But the removal of a million objects would then be one transaction. Each host
sweeps by itself, in batches. Copies leave out spent records that the receiver lacks, or two seats would hand them back and forth. A seat change takes everything, because it needs equal
digests, and the host then sweeps again.

A name that is written after its tombstone has gone starts counting afresh. It still outranks any old copy, as the epoch leads the counter.

That hand-back can go on for ever. Hosts looked for spent records every 5 s, whatever the length of a generation. With generations of 1 s and seats that had started over a second apart, each seat change
brought back what one seat had dropped, before the others had their turn. An expelled member's space then never returned. The first guess was that the weeks had stopped settling, but the debug log showed
the record count rising and falling every five epochs. Hosts now look at least eight times in a generation, which changes nothing at the default of a day. With a dozen or so copies of
`TestAnExpelledMembersSpaceReturns` on 8 busy cores, the space stayed in 9 of the 12 runs that got that far before, and in none of 7 after. The other runs (2 and 5) stopped at the first 5 MB write, which
outlasted its generations under that load and was rightly refused.
