Packages: block, repair. Release: 0.7. Status: current.

# A second look at hashes, audits and the one checker

A model that wrote none of this read it and tried to break it. The machine was crowded throughout, so times show little.

## The upgrade from 0.6 held

Seven laptops and three devices of the released 0.6 stored plain, versioned and shared buckets: PUTs up to 9 MiB, parts, copies of parts, copies and tags, by the owner and by two guests. Two uploads were left open.
All were upgraded one at a time under writes, and the last laptop only after level 4 had come. Then the open uploads were completed, and each member tagged the old objects, mixed them with new parts and copied them into a new shared bucket.

| Run | Read whole, and in a random range | Afterwards |
|---|---|---|
| 1 | 1,767 of 1,767 | One or two laptops were stopped or killed and started, four times, under writes. |
| 2, with the fixes below | 767 of 767 | Four of the seven were stopped or killed in turn, and came back. All nine partitions with records changed seats at least four times, and their digests agreed after each step. |

No request failed in either, and every listing was right. The largest bucket had 1,500 records, so the hashing of a large index was not tested.

A third run had a gateway with TLS and plain HTTP on one port, and 300 connections that sent one byte or none. Both ways read 130 MiB and 72 ranges rightly, and a PUT that was cut off stored nothing.
A laptop was then frozen for 13 s in every 20 for six minutes, with `repair_wait` at 40 s. Nobody counted it out, and all 749 objects were read. That run had the fixes below, whose faults only simulations showed.

## The audits counted honest hosts out

| Host | What happened | Fix |
|---|---|---|
| Is busy for one challenge in five | It had to pass 16 in a row to clear a debt, and soon counted for no volume at all. | A challenge is put four times. It is for the same block, so that helps no liar. |
| Sleeps each night | A debt is audited as its host wakes, when it lacks that night's blocks. Their number never halved. | Only blocks older than `repair_wait` are owed. |
| Fills an empty disk over several days | The volumes whose turn came late did not halve in two days. | The wait is two weeks. |
| **A liar** that lacks its blocks and is busy by turns | Each answer cleared the other's debt, so it counted for ever. | An audit that proved nothing shows no progress. |

Each has a test that failed first: three in `honest_test.go`, and a case of `TestAHostThatNeverStoresItsBlocksStopsCounting`. The first two still fail with the longer wait alone.

**Cost.** A host that never fetches counts for 16 days, and not two. A liar could already have 14, by sending heartbeats and taking no calls.
An honest host that needs longer to halve what it lacks of a volume still gets a stand-in. It cannot be told from a liar, and those blocks do lack a copy.

**A wrong guess.** My first test of a slow host made its line so slow that no order ever ended. It failed, but for that reason.

## Forged bytes

Under a hash of a stretch, up to 7 MiB of a guest's forgery went out before the read broke off. An altered guest could also give a whole upload one hash, and then all but its last MiB did.
A reader that doubts the signer now keeps a stretch back until it matches. If twelve reads are doing so already, or the hash covers more, it reads the bytes twice, as ranges did.
Reading twice alone would need no memory, but the aws cli's ten ranges do not fit the cache of 32 MB.

**Cost.** For a guest's object of 130 MiB on loopback, the first byte took 0.4 to 1.6 s, against 0.03 to 0.17 s for the owner's. The whole took 6 to 14 s, against 7 to 10.
On a line of 20 Mbit/s a stretch takes 3.4 s. With 24 readers the gateway peaked at 180 MB. Objects up to 64 MiB and a member's own are read as before.
A download of a guest's object of over 8 GiB pauses for each part, and a part of gigabytes can outlast a client's patience. That was not run.

`TestNoForgedByteGoesOutUnderACoarseHash` failed first.

## `guest-forges-own-upload` stays open in older buckets

| Design | Why not |
|---|---|
| Demand hashes of records that are written at level 4 | A guest that tags an old film, or overwrites it in a bucket with versions, writes its segments again. It would first have to read the film, or leave it unreadable. Uploads from before the level would stay open to forgery too. |
| Such a record carries the signed one from before the level | It doubles the record, which may be nearly full. It too leaves the earlier uploads. |
| Check the MD5 where hashes are missing | The guest had to prepare the upload anyway, and can prepare a collision. Guests' ranges of the owner's old films would each wait for a stretch. |
| Take unhashed blocks only from their holders | The guest can give holders different bytes, or keep one. |

What would end it: the owner's device reads each guest's upload in the bucket and its history, adds hashes, signs its own objects, and only then has the policy demand them. That was not built.

## The tests that changed

[Their list](changed-tests-0.7-blocks.md) marks two as less strict and one as less live, and they stay so. Of the others I compared only the test of colliding digests and that of a former guest with their sources. Both are as strict, and the second now allows no forged byte at any size.
I changed `TestAHostThatKeepsHalvingWhatItLacksGoesOnCounting`: it audits for the new wait between halvings, and demands the same.

The bound on unproved addresses was only read. Its nonce comes from ChaCha8, and I found no way round it.

## The witness and `check/`: some things did get weaker

I read [the comparison](one-checker.md) beside both programs' judges, recoveries, lab scenes and stories, and ran neither. I did not compare the scene `access`, the clients or the plants line by line.
Every scene has its successor, the homes are the same, and each kind of finding has a judge. These differences were not listed:

1. The searches of a key and of its conditions give up after 3 s, and that is only counted. The witness needed no search to find two winners of one condition, a wrong 412, or one failed deletion that hides two writes.
2. Conditions are not judged on a key where no conditional write was acknowledged or refused. The witness also judged one that failed and was then seen.
3. Three homes after a sick disk, an expulsion or a full cooperative's loss were due 120 s after the scene. Those 120 s now begin after reading back, which may take 90.
4. The seed fixed all of the witness's faults and requests. Now pauses, lost disks, nights and the load draw from an unseeded source.
5. The witness read every acknowledged write at once through a random gateway. The usual load does so for about half.

Since then, two winners of one version are found without a search. The comparison says what became of the rest.
