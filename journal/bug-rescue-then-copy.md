Packages: index. Release: 0.4. Status: replaced by [successors](rescue-deleted.md).

# A change of metadata after a rescue kept a missing write from coming back

**Found** by the model that fixed [failed-write-after-copy](bug-failed-write-after-copy.md), with a test of its own. A model tester of the gateway found it too, on real processes. After a rescue an object showed its older contents,
and was copied onto itself, as rclone does to set a time. The laptops with the acknowledged newer contents returned, and the seats refused them for good.

**Cause.** Seats refused a returning record if the one that they held was of a later generation. That is for the first releases, whose versions name no epoch. A copy onto itself has an old version and a new generation, and looked the same.

**Fix.** A returning record with other contents replaces such a copy. A deletion does not, nor does an earlier change of metadata.

**Test.** `TestAChangeOfMetadataAfterARescueYieldsOnlyToContentsThatReturn`. It also fails if such a copy lifts its version. See also `TestALostChangeOfMetadataReplacesNoLaterOne`.

**Tried and failed.** At first every higher version replaced the copy. A returning deletion then removed the object, and a lifted copy brought older metadata back.

**Cost.** The change of metadata is undone, as by any write that was on its way.

**Limit.** A missing write that release 0.1 or 0.2 made is still refused. The README has that under `rescue-refuses-returning-writes`. It has no test.
