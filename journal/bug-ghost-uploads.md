Packages: object. Release: 0.4. Status: current.

# A bucket that was made again listed the uploads of the deleted one

**Found** by a model tester of the clients. The node was stopped just after a DeleteBucket. The next bucket of that name listed 71 of 200 old uploads, and each abort got 404.

**Cause.** A deletion ends unfinished uploads by raising the bucket's floor, which changes no record. Listings applied the floor to changes, but not to a snapshot or to a gateway's copy of the records.
They were right only once the uploads' tombstones had been written, and nobody waited for that.

**Fix.** A snapshot names the floor that it was made under, and counts under no other. A gateway's copy drops what lies below a new floor. DeleteBucket waits up to 5 s for the tombstones, which free the parts' blocks.

**Test.** `TestABucketThatIsMadeAgainListsNoEarlierUpload`.

**Cost.** A large bucket that is made again has its snapshot made afresh. So has, once after the upgrade, one whose name was ever deleted.

**Not done.** Parts whose tombstones a stopped node did not write keep their blocks and their quota for 30 generations: see [parts-keep-quota](bug-parts-keep-quota.md).
