Packages: block. Release: 0.5. Status: current.

# Each upload has a key of its own

**The problem.** Whoever had a member's device could sign other bytes under the names of its blocks, and give them to hosts. Those could then never take the true ones, and [`retire` waited](bug-false-liars.md).
While a thief could delete the objects anyway, that mattered only after a revocation. Now that deletions can be undone, it would be a way to keep the past from being repaired.

| Option | Why not |
|---|---|
| Records carry a hash of their blocks' hashes | A host must gather every header of an upload, from several volumes, and try each mix of versions. It needs a field, a table, a call, and a third way to delete a block. |
| Hosts keep rival versions side by side | It changes names, catalogues, comparisons and reads, and a thief can make any number. |
| **An upload's ID is the hash of a key that is never stored, and that signs its blocks too** | |

That prevents the fork, and needs no index. Only the uploading program can still fork a block, and it could as well have uploaded nonsense. So such a fork holds up no retirement.

**Cost.** A block has 96 bytes more. Its writer signs twice and draws a key for each upload, and a host checks a second signature when it takes the block. None of that was timed.
The device's signature covers the other, so reads and scrubs still check one. The new bytes lie at the file's end, so data begins at one offset in all files.

**A trap.** Tests and the lab spoiled a block by its last byte. That is now in the header, which readers never see, so they were changed to spoil the last byte of the data.

**What is left.** Earlier blocks have no such key. Hosts take none of that kind from a writer, so forking one takes an altered laptop as well.
