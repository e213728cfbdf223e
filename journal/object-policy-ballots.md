Packages: bucket, object. Release: 0.2. Status: current.

# Changing grants from two devices

**Problem.** A policy is one record, and the index keeps the highest version. A device read it, edited, wrote and read again.
Another device that had read earlier could write afterwards with a higher tie-break. On real processes
(`TestTwoDevicesChangeGrantsAtOnce`) an acknowledged revocation came back in the 2nd, 4th and 6th round of three runs. The seeded test
(`TestDevicesThatChangeGrantsAtOnce`) found two more harms at its first seed: the former grantee held the key of later records,
and a grantee who stayed could not open an object, as the winning policy did not list the loser's key.

| Option | Why not |
|---|---|
| Write twice, or jump the counter for a revocation | Two revocations race as before. One record that keeps its maximum cannot decide between two writers. |
| A conditional write at the seats | A refused write may have reached some seats, and catch-up spreads it. Old seats would ignore the condition. |
| A record for each grant, or seats that merge policies | Seats, permits and wrapped keys all read one record. It changes the format under old hosts. |
| **Paxos in the gateway, over the policy and a second record** | Chosen. Hosts do not change, and old grantees read the result. |

A grant now takes seven index calls where it took three, and a revocation twelve. Creating a bucket needs no ballot, and takes two where it took
three. Reads and writes of objects are untouched.

## What the first design missed

- **The ballot cannot live in the bucket.** A guest who may write could raise it for ever and never be revoked.
- **A policy that loses is still read for a while.** Objects sealed under its key would be lost to grantees. Numbering keys by
  ballot mends that, but a rival with the same counter hands that very key to the member being revoked. So a rotation has two steps.
- **"Repeat until it shows" undoes revocations by itself.** A grant that was stored, seen and revoked was made again by its own
  retry. Policies now name their latest edits.
- **A bucket's deletion, when taken back, restored the grants that it had seen.** A revocation in between found nothing to do and succeeded.

## A policy that could not be changed

Every key was wrapped to every grantee, at 40 bytes a pair, so a bucket with 1,000 grants could no longer be changed after about 50
revocations (a test showed it at 60). Revoking was then impossible. Such a policy now holds the keys once, sealed under a fresh key
that is wrapped to each grantee, and grants stop at 30,000 keys so that each can still be revoked.

- A hash chain of keys would leave out the keys that exist, which are not chained.
- Sealing the old keys under the current one would show a revoked member a key that a rival policy may yet promote.
- Giving old programs only the newest keys would make other guests' older objects look deleted to them. They are denied instead.
- A new policy format would lock the owner's old devices out.
