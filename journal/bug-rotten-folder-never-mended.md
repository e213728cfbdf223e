Packages: repair. Release: 0.6. Status: current.

# Rot in one folder of `blocks/` left its blocks in two homes for good

**Found by** a model tester of the blocks, on real processes and a real ext4 file system.

**How it showed.** One page of a shard's directory went bad. The laptop logged that it could not list blocks, but no copy was ever made elsewhere, though a fourth home was empty. Another laptop's `retire` never ended.

**Cause.** A failed listing made the host neither sick nor full. It answered comparisons with an empty volume that it would fill, and its failed lists passed for sleep. So everybody went on counting it.

**Fix.** For a volume that it cannot list, a host says that it has no block and takes none. The next home then takes the copies, as it does for a full host. Hosts of 0.5 understand that answer.

**What was rejected.** Calling the whole disk sick would move 256 times as much. Putting a new folder in the old one's place would hide good blocks after a passing fault.

**Test.** `TestBlocksInAFolderThatCannotBeListedAreCopiedElsewhere`.

**Cost.** A passing failure can cause surplus copies, which are handed on later.

**Not covered.** Among three laptops there is no other place, so the blocks stay in two homes until the keeper repairs the disk that `status` names.
