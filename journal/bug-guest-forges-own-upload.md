Packages: object. Release: 0.7. Status: current.

# A guest could change what they had uploaded

**Fixed.** A bucket that is first made at level 4 demands hashes, and in any other the owner [binds](#binding) what lacks them.

**Cause.** [Chunks are signed](signed-chunks.md) with a secret that their writer should forget. An altered program keeps it, and lends other bytes later. No new version comes of that, so neither the history nor a lock sees it.

| Design | Verdict |
|---|---|
| A Merkle path in place of the signatures | The trailers of four chunks hold just the seven hashes up to a stretch's root. But a writer must then hold 8 MiB before it sends any, and a record cannot hold the roots of 5 TB. It would save the 4 ms for each MiB that signatures cost. |
| A block of chunk hashes beside each upload | One more file for each PUT, and one more round trip for each GET. |
| A hash for each MiB in every record | A film's record would triple, and every range fetches that. |
| **Hashes of the plaintext in the record, as coarse as its size needs** | Chosen, and the only one built. They know nothing of blocks or volumes, so they also fit a reader that takes slices or rows of a stretch. |

Signatures stay, as they say which source sent a bad chunk.

**Ranges** would have to read all that a hash covers: 8 MiB before a player's first byte. A reader skips that if it knows the signer to be forgotten: by the mark, for its own member's uploads, and by the owner's signature otherwise.
A flag in place of that signature fails, as guests rewrite the owner's records and the owner rewrites theirs.

**The harder half is to make an altered program write hashes at all.** Seats cannot see into a record, and a reader cannot tell a new upload without hashes from one of 0.6.

| Rule | Why not |
|---|---|
| Refuse them in a guest's record of level 4 | An honest guest rewrites old segments when it tags an object or files a version. It would first have to read them. |
| Mark new uploads' IDs, and have seats refuse unmarked ones that are new to them | The guest names an old upload with a key and a signer of its own. |
| Check the ETag | The uploader can prepare a collision of MD5. |
| **The policy says that the bucket never had any** | Chosen. A deleted bucket keeps that, as an undo can bring its objects back. A restored one does not. |

**Costs.** 36 bytes in a record for each stretch, or 34 for each MiB of a guest's object up to 64 MiB. The owner's signature takes 67 more in an object of over 1 MiB. Hashing takes 0.3 ms for each MiB, on writing and on reading.
A range of another guest's upload first reads the MiB or stretch at each of its ends, and so does a guest's range of an object under 1 MiB. Above 8 GiB, that is the whole part.

Other members get [no byte before its hash has matched](second-look-at-blocks.md#forged-bytes).

**Also left.** Ranges trust the owner's devices, even a stolen one. A lender of forged chunks can make reads fail.

**Tests.** `TestAFormerGuestCannotChangeWhatTheyUploaded` and `TestAGuestCannotLeaveTheHashesOutInABucketOfTheFourthLevel`. Those of binding are in `internal/object/bind_test.go`, and three use a real collision of MD5.

## Binding

| Design for older buckets | Verdict |
|---|---|
| Check only the ETag | It stops all but a prepared collision, which takes seconds to make. Kept for where nobody can write. |
| Detect colliding blocks, as git does for SHA-1 | It knows only today's attacks, and no library has it for MD5. |
| The owner's device walks the bucket, then has the policy demand hashes, and `unshare` waits for that | Readers are exposed until it has run. An honest rename behind the walk, or a later undo, makes an object that nobody can read. |
| A record of hashes beside each upload | Guests can delete it, and no copy or restore carries it. |
| **Nobody reads an unbound object, and the owner binds it by a walk or at the first read** | Built. No flag decides what is safe, so the walk may race with anything, and `unshare` need not wait. |

**A wrong guess.** The first build put the hashes in the segments. It passed until a test locked a version: seats let nobody change such a record's detail, and the filing took the change for done.
So a binding is a field of its own, which moves beside the tags of a locked record. Any writer can replace those. Hence it is signed for that one version, and the owner's catalog notes it, or a guest could strip it and have the other file of a collision bound.

The history still has each record from before its binding, and an undo brings that back. So a binding first looks for an earlier one there. To note every object in the catalog would have been simpler, but each ListBuckets of a new device reads all of that.

**Costs.** Guests get 503 for an older bucket's objects until a device of the owner's has run at level 4, unless no guest can ever have written there. That device downloads each guest's upload once, with three small calls, and writes each version's record once more, which leaves an item in the history for 30 days.
A binding takes about 70 bytes and its hashes, and a signature check at each read. Each start of a device costs a listing of its catalog and a read of each policy. An object of 0.4 in a private bucket whose keys have changed is bound at its first read. On four laptops over loopback, with data of the real 0.6, a guest had 9 MB half a second after its first 503. Nothing larger was timed.

**What no design ends** is [`same-md5`](../docs/limits.md#same-md5).
